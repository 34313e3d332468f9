# The SQL copy stopped at ordinary events

- **Found by** independent tests and a review, by a model. The slow link was found by reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| No progress after a failover | The pool kept read-only sessions for an hour. | A failed attempt discards its sessions, and a new one must be writable. |
| Exit with SQLSTATE 42P05 behind PgBouncer | Named prepared statements belong to a session. | Only their descriptions are cached. |
| A standby waited 63 s for a paused exporter | `opening.sql` locked a row without the advisory lock, by which a successor finds a paused session. Adding a group's row did the same. | Both are writes of a claim. |
| A batch that takes over 15 s never arrives | The silence timeout applied to whole batches. | It doubles after each expiry. Counting bytes instead would let other groups and error responses hide a silent group. |
| No progress after growth, if `--address` is a drained node | Each attempt began with that node's outdated topology. | An attempt continues on the connection that has learned of the groups. `TestSQLCopyThroughADrainedNodeFollowsGrowth` shows it. |
| One long `shipper` stopped the copy | The manual recommended a B-tree index. | It recommends a GIN index of hashes. A hash index would keep all rows of a shipper in one chain of overflow pages. |
| The manual's query listed open contracts | Stages and follow-ups have the labels too. | It selects the last outcome of one program. |

- **Tests.** `TestSQLCopySurvivesAPauseAFailoverAndUnusualValues`, which stands in for a pooler by refusing prepared statements, and `TestBatchThatTakesLongerThanTheSilenceTimeoutIsCopied`.
- **Cost.** PostgreSQL plans each statement again, which was not measured. After several outages, the exporter notices a restored cluster only after up to four minutes.
- **Adapted case.** The tester's case created the old index by itself, so its copy creates the one that the manual now has.

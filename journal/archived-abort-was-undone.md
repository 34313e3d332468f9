# A restore undid an abort that the archive had

**Found by** an independent test, by a model.

**Symptoms.** A contract aborts after the cut, its client waits for the archive and replaces it, and the operator restores with `--time`. The client repeats the original's late proof.

- If no payment followed the cut, the restore was exact and held nothing. Both contracts paid.
- Otherwise `restore orphans` listed the abort, but only the original's own requests were held. It still committed a transfer in the ledger, or paid through a child.

**Cause.** The list of aborts reached the cluster only with a release, after the repeated writes, and only requests consulted it.

**Fix.** `restore seal` replays the log after the cut, and stores the aborted IDs in the plan, each with its number of committed stages. Every restored group starts with them.
Their requests are held, and one that would commit more than the source did is quarantined instead. A program that aborts by itself again needs no operator.

| Rejected | Reason |
|---|---|
| Call such a restore lossy | It holds requests, but no commit. |
| Abort those transactions again | `--time` is also the remedy for a mistaken termination or a faulty deployment. |
| Quarantine them from the start | It misses those that start after the cut, and prevents the booking of their payments. |
| Let each node replay its own group | A later move would lose the ID. |

**Cost.** After `--time`, or if a group's log continues 0.4 s beyond the cut, `seal` takes as long as `restore orphans`, and needs disk for one group's state. That time is not measured at scale.
After an ordinary disaster it replays nothing. Undoing many aborts takes one `quarantine release` for each.

**Remains.** A damaged log makes the restore lossy, and its later aborts stay unknown. So do those of an archive that has only an earlier format, which `seal` reports.

**Test.** `TestExactRestoreCommitsNothingThatTheSourceHasAborted`, on real processes.

## What the first fix missed

An independent test, by a model, broke it in six ways.

| Case | Cause | Now |
|---|---|---|
| A transaction that had returned at the cut committed. | The check was in the step, and it takes no further one. | The check is at the only place where a transaction commits. |
| `quarantine release` ended the hold of a dismissed payment, which left again. **The fix had caused this.** | A dismissal was not recorded for an ID that was held already. | It always is. |
| A missing temporary directory sealed a plan without aborts, for good. | Every error counted as damage. | `seal` fails, unless the archive is damaged or `--skip-aborts` is given. |
| Aborts in an added group, or in a cluster that was restored after the cut, were unknown. | Only the cut's own logs were read. | `seal` reads the histories of the other groups in the latest cut. |
| After a move, a stage that the source had committed was quarantined. | Stages were counted per group. | The count is that of the abort's outcome. |

That move of the check made a `Cancel` of such a transaction wait without an end, because its hold looked like that of an upgrade. The same test found it, and it is fixed.

Tests: `TestRestoreKnowsTheAbortsOfAGroupThatWasAddedAfterTheCut` and `TestUndoneAbortKeepsTheHoldOfADismissedPayment`. A transaction that has returned at the cut, and a later restore, have only the finder's cases.

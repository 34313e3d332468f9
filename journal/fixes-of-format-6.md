# The fixes that came with format 6: cost, checks and what remains

## Cost to the main job

`freight bench --groups 2 --rate 30000 --duration 30s` with 3 million suspended, on an otherwise idle virtual machine with 32 cores, in three alternating runs. Every check of the answers passed.
The later commit also has resizing and the read-ahead of rows, so the difference is not that of the fixes alone. No fix was measured by itself.

| Commit | p50, ms | p99, ms | CPU per contract, µs | Attested by all five | Steal time, s |
|---|---|---|---|---|---|
| 6d1d6744 | 68, 50, 45 | 204, 93, 82 | 594, 577, 550 | 98.2-99.9% | 13.8, 2.2, 0.5 |
| ff94ea8c | 40, 40, 43 | 107, 72, 84 | 592, 598, 622 | 98.7-99.9% | 0.6, 0.4, 3.5 |

The median CPU time is 3.6% higher. The latencies overlap, and each commit missed the limit of 100 ms once. The job has no archive, stage or request with effects, where most fixes lie.
Their costs in availability are in their own entries: an abort waits up to 0.4 s for the archive, and a crashed leader's requests keep their slots for the endpoint's timeout.

## Independent checks

Three independent tests, by models, examined resizing, the operator's tools and the clients. Nearly all of their finds were in resizing, alone or beside a restore.
Five more then read the fixes and tried to break them on real processes. Each of the five found something, so a fix without such a check should count as unproven.

| Subject | What the check found |
|---|---|
| Archive and storage | Four more ways to use a wrong or incomplete store. The fix of a lost group's clock had reversed timers across groups. |
| Stages and resolutions | A repeated resolution crossed a stage. The next stage's CPU time aborted a stage that had paid. Two faults in the cancellation of loops. |
| The conversion | A pending cancellation loses its cuts. The bridge refuses a URL with a witness. |
| Resizing and values | The new rules for replies blocked migrations from earlier SDKs. A drained node called a failed cluster healthy. |
| The repairs of those | A move repeated an earlier stage's message. A migration beside 100,000 others misses a chain of follow-ups. |

These repairs followed the last check of their subject: the order of holds in a move, the status through a drained node, the migration from earlier SDKs, the SQL copy through a drained node,
and the duration for which the status names a skipped replica. The bounds on the memory of rows and the detection of a reinitialized group had no independent check either.

## Adapted outside cases

| Cases | Adaptation | Documented change |
|---|---|---|
| Those with the record checker | They proxy only peer links, and their operator names the attempt. | Nodes agree on client addresses. A resolution applies to one attempt. |
| The upgrade under load | It passes on the lines of `restore orphans` that have no body. | Those lines hold the source's aborts. |
| The load of staged programs | A follow-up inherits across stages. | [Stage inheritance](stage-inheritance.md) |
| The recommended index | It uses the present index. | [The SQL copy](sql-copy-ordinary-events.md) |

## Open, with a fix left to try

The README lists the effects. These have a test that is expected to fail:

- `RepeatCancellation` takes new cuts after a conversion or a move, so a later message counts as earlier. The rows have the times of both, which an import could compare.
- A follow-up's first step could wait for the archive like the report of its parent's abort.
- No scan of a migration sees a follow-up that begins and ends between two chunks. A count of the old deployment's open transactions would.
- The slots of a crashed leader's requests could be freed once its connections are known to be closed.

These have no test yet:

- [Streams beyond GOAWAY](streams-beyond-goaway.md).
- `tx describe` ignores the steps that a full outbox blocks.
- The bridge could parse the topology without the archive's witness.

Read in the code, and not reproduced: a split of two against two state hashes raises no alarm; a damaged object of the archive, unlike a missing one, raises none; a stale `failed` can follow
an automatic retry that an idempotent service has processed.

Of five loads with moves and faults on the final engine, three had no violation. Two had waiters served out of the order of their starts, which the checker may wrongly expect across groups.
One of those also had a `Cancel` that appears to have overtaken an earlier input during a move and a partition. Its record was not kept, and the same seed did not repeat it. Neither is explained.

Later entries close [the slots](inherited-slots.md), the GOAWAY, [the bridge](bridge-refused-witness.md), and the three leads: [the split](restored-checks.md),
[the damaged object](damaged-archive-object.md) and [the stale `failed`](stale-failed-resolution.md).

## Wrong guesses

- Two new tests passed with their fixes removed: 2,000 overdue timers fired before the first repetition, and a paused leader heard of its successor before it answered. Removing each fix showed that.
- Requiring `--key` in every later stage was built, and dropped for passing the resolutions on to the next stage.

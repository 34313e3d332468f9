# Moving shards between running groups

## Problem

References, participants and pending operations name groups, and a transaction's record contains its holds in its whole home group.
Rows describe only settled state. A move must change all of these while messages about them are in flight.

## Options

| Option | Result |
|---|---|
| References and messages name shards | Rejected. Imported participations lack the shard of their transaction, and prepares, barriers and cuts are per group. |
| Drain the whole cluster for each batch, as an upgrade does | Rejected. One failed group would pause unrelated transactions. |
| Translate and forward messages in flight | Rejected. A forwarded answer can be overtaken, and a PREPARE would have to be split. |
| **Freeze the affected transactions, flush the streams, and rename at the commit** | Chosen. Without a move, references and messages stay as they are. |

The package comment of `internal/replica/engine/handover` has the phases. Further choices:

- The source's log decides, and group 0 only requests moves. Frozen shards then wait only for the group that owns them anyway.
- Prepares, fences and claims do not move. A shard that has one leaves its batch, and is tried again.
- The sender queues its answers to a listed transaction. Queueing at the receiver needed rules for translating the source of each answer.
- Rows travel as chunks, so confirmed state hashes cover them, and backups and the archive see ordinary streams.
- Outcomes, audits and receipts are copied into the target's history beforehand (`Block.copies`), so that a drained group can stop. That takes time in proportion to the history.

## Known limits of the design

- While the source has no majority, a frozen transaction of any group ignores its deadline, `Cancel` and `Terminate`.
- A `Select` whose keys come together in one group keeps one position, so it can overtake receivers on the moved key.
- A cancellation with unfinished checks begins again, and one with finished checks loses its cut in the target. A later message can therefore win against it.
  Refusing such moves was rejected: nearly every transaction holds a hot account, so the shard of that account would never move.
- A shard that always has a request with effects in flight never moves.
- The commit raises the target's log time to the source's in the middle of an entry, and the target's later timers count from there.
- A restored cluster moves nothing until its endpoints are released and its timers have caught up.

## Checks

The protocol was written before any model of it, which [came later](moving-large-shards.md). Three tests run the real engine against the existing models.

| Test | What it adds |
|---|---|
| Simulator seeds from `FirstMoveSeed` | All faults, added and removed groups, backups, the archive, rows on disk, stages and clients with a wrong map. The checker follows each transaction and key to its new group. |
| `TestRandomStepsSurviveMoves`, and the sequential models of `Select` and locks | Dense moves without Raft: invariants after each entry, matching holds and waits in all groups, the sum of each counter, reloads and leaks. |
| `schedules/move_test.go` | The source, the target, group 0 or an unrelated group fails in a given phase. Writes and requests with effects overlap a move. |

The last 1,236 random schedules had 12,445 moves of 2,945 open transactions, and three violations: one wrong answer and two errors of the checker. The engine passed 200 seeds of random steps and 300 of each sequential model.
That is a small sample beside the schedules without moves.

The first random schedules moved mostly idle shards: 104 seeds committed 1,411 moves with only 85 open transactions. Choosing one to seven shards of open transactions, with longer waits, gave
228 transactions and 1,549 waits for messages in 121 seeds. Waits for locks still move rarely there (12), so the engine's tests matter for those.

| Bug | Found by | Fix |
|---|---|---|
| Admission never followed the map, and would have acknowledged a void write | Reading | `shardTracker.followState` after each entry |
| Two groups that had exchanged a shard forwarded its receipts to each other without end | The first seed | A history copy has only shards that its group owns. |
| A move back copied the history to the group that it came from | Duplicates in a list | The target records what its source has. |
| A move undid the resumption of a deployment in an added group | Liveness, in 4 of about 400 seeds | A pause is inherited only until the group gets a command of its own, and clients repeat for added groups. |
| A start with another input was answered as a duplicate, if its shard moved during the audit of the conflict | `conflict`, in 1 of 1,236 seeds | A redirect replaces every result of a look-up. |
| An entry that followed a commit read a moved value on the loop | `loop-read` | The preload includes incoming shards, and is repeated for a new move. |
| A new subscriber never caught up if two keys shared a hash and, after a move, a publication sequence | Random steps with 2-bit hashes | It stops only at a publication of its own key. |

Three violations in all were errors of the checker, which did not know that a commit raises the target's time, or that the last chunks to a removed group are dropped.

Ten planted bugs are caught. Three were missed at first, which showed that no test had an answer in flight to a frozen transaction, or a write in the log behind the freezing entry.
The third, a move despite a prepare, is also prevented by the home's vote and by the exporter, and was replaced.

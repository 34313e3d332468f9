# The upgrade delivered chunks again

**Found by** an independent check of the upgrade, by a model, with the real previous release.

**How it showed.** 200 transactions read one lost map value at once, and 20 unrelated deposits followed. After the upgrade two deposits had been credited twice, in a
`healthy` cluster. With other sizes the receiving group panicked at a COMMIT without a PREPARE.

**Cause.** `Apply` derives the numbers of chunks, and seals a chunk at 256 KiB. The replayed answers had the repaired value and filled more chunks. Every later chunk got a higher number,
so the logged acknowledgments left the last ones in the outbox.

## Fix

The owner's log does not show whether a value was lost, but it shows what arrived. A leader logs a frame's acknowledgment no later than its chunks. So a PREPARED, COMMIT or ABORTED
that answers a message in the outbox proves an offset, and never occurs with intact data. The replica then renumbers its outbox. It also keeps an upper bound of the
remaining offset: the chunks that it would have saved without any large value.

| Remaining case | Result |
|---|---|
| The proof comes in a later Raft term, whose leader may have sent the new numbers, and its request is [from an earlier term](upgrade-stops-after-leader-change.md). | The sender stops. |
| The data is known to be damaged, the bound is above zero, and the outbox has more than answers. | The sender stops before it leads. |
| An acknowledgment exceeds the last chunk, because an older value was longer. | The sender stops. |
| A chunk repeats a PREPARE, a COMMIT or a whole chunk with requests, or has more than answers and a lower clock than its predecessor. | The receiver stops before it applies the chunk. |

Rejected without a trial: stopping whenever the bound is above zero would stop intact data. Skipping repeated messages in the receiver would depend on each replica's snapshot.
An ANSWER is not used as proof of its REQUEST, because an executable without the SDK can repeat an operation ID.

## What else depends on a read value under version 3

This list comes from reading the previous release's engine.

| Derived | Treatment |
|---|---|
| The record hash of a step or [migration](upgrade-voids-migration-of-misread.md) | The record is changed to match. |
| The abort at `MaxRecordBytes` | A replay could abort a committed transaction. It now stops at that transaction's `Decision`, or at a command on a later fetch. |
| The audit of an abort before the next step, and so the history's hash | The outcome is equal. A node whose stored history has another hash stops, as before. |
| The hashes of the outbox, the data and the outputs; the unacknowledged bytes | They converge with the acknowledgment, or are reset by version 4. |
| Memory usage, and which records stay decoded | No result of `Apply` depends on them. |
| Work budgets and deferred answers | They exist only under version 4. |

## Cost, tests and limits

Under version 3 each received chunk is scanned once more, and each answer with a large value is encoded again without it. Not measured.

`internal/replica/lost_values_chunks_test.go` connects two to four groups with the model of the defect. `TestRandomUpgradesApplyEachDepositOnce` has 60 seeds; one run of 3,000 gave no wrong balance.
None of 1,000 intact and 1,000 idle clusters stopped. Of 1,000 damaged ones with messages in flight, 241 stopped. Both reported cases keep their total on real processes (one run each).

Three cases remain, in which the log equals one of intact data:

- No reply follows the answers, and the receiver's snapshot follows its last chunk. The receiver then applies the last messages again. They cannot include a whole commit, whose PREPARED would be a reply.
- An older value was longer, and the acknowledgments lag from those answers to the stop. A chunk is then skipped.
- Only the misread record exceeded its limit, and no node has stored the abort's history block. The transaction then continues.

The first two need chunks in flight or no later commit between the groups. Comparing the groups' states before the first chunk was not attempted.

The stops of this fix, except that for an acknowledgment, were [later replaced](chunk-guards-stopped-correct-groups.md), which also fixed the first case.

The third has no repair. That abort happens inside `Apply`, when the answer is recorded, so no command has the record's hash. The log is byte for byte that of an intact group whose leader has not yet logged the next step.
The cache that decided is gone, and the history block is the only other trace.

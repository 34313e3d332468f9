# Transactions that had filled the disks could not end

**Found by** an independent test, by a model.

**How it showed.** 3,800 paid contracts got one publication of 60 kB, on disks of 600 MiB. With 37% of the disks used, all stayed open for good if they then needed a fetch, another publication or a proof of 1,200 bytes.
Paid contracts also waited at the limits of the buffer and of the open transactions, until their deadlines aborted them.

**Cause.** Each kind of work had a fixed level of free space. One kind could use up its level for all transactions at once, and the next thing that they needed had the same level or a higher one.
The reserve grows with the state, so only their end could lower it. Five earlier fixes had each reordered two kinds.

**Fix.** The level now depends on the transaction, as in a structured buffer pool. Its priority is the logarithm of its record's size, and each priority may use more of the reserve than the one below.
Work that exhausts a level has enlarged its transactions, so their next work passes, whatever its kind. The floor is unchanged: the history of all open transactions still fits.
A request carries the priority to other groups, and deferred answers and fetches are queued by it. Borrowed bytes count at once, with the row that they rewrite.

A first version still stalled after 342 of the 3,800: each step left a dead copy of its row, and those took the space of the next priority. A node that is short of space now compacts from
dead bytes of 1/8 of the live ones, instead of as many. Without a bound, a follower's disk ran full, since the last snapshot links the replaced files. It now copies half a margin per snapshot.

Memory has no such order. The last step after a fetch passes those limits, up to a ceiling.

An independent test, by a model, then broke that version, and one repair:

| Case | Repair |
|---|---|
| Stages that fetched 60 kB and continued filled two disks of 200 MiB. | Those steps again have 2 MiB per second, and an early compaction needs room for its file beside the next snapshot. |
| Parents that fetched took the state to six times its limit, because the ceiling omitted pending fetches. | It counts those and the requested starts, at twice the limit. The older allowance for last steps had the same hole, and ends there too. |
| 20 small paid contracts were aborted by their deadlines behind unrelated large ones. | Small work on a small record has a high priority. A fetch is small if its endpoint's replies have been. |
| With that, loops of a fetch and a `Continue` took the space of the last steps. | Only a fetch after a message, a publication or a reply of its stage is small work. A stage that continues stops before the last steps. |
| Pending requests of 45 kB gave no priority, and stalled 1,487 paid contracts. | A fetch's priority counts the whole row. |

| Option | Why not |
|---|---|
| Reserve a transaction's needs before its payment | They are unknown, and the upper bound is 1 MiB for each of millions. |
| A few chosen transactions pass every limit | They can wait for a proof for hours and keep their slots, and a new leader would choose others. |
| A trickle for all work | The rest of the wake-up takes it, down to the floor. |
| Depth by the ratio of the record to the write | A write of 20 kB can then exhaust the level that a later one of 60 kB needs. A reply's size is unknown. |
| The number of operations as the priority | Levels would be 2-5% of the space apart, less than a snapshot changes. |

None of those was built. The leader alone did not suffice, because `Apply` delivers the answers.

**Cost.** Format 6 gains a byte in the requests and remote participations of records from 512 bytes on. Near the reserve, a large message is refused after its look-up instead of before.
Paid contracts that send to nobody can lift the buffer above its limit, at twice which other senders' messages without a waiter are refused.

**Limits.** No rule is complete on a finite disk. Transactions can wait for larger ones that wait for a client (`TestKnownIssueWorkWaitsBehindLargerTransactions`). A growth of a few percent gains a level that is smaller than the variation of the log and the snapshots.
A paid stage that continues still waits at the limits of memory (`TestKnownIssuePaidStageWaitsAtTheLimitsOfMemory`).

**Tests.** `TestContractsThatHaveFilledTheDisksGetTheirRemainingInputs`, `TestPaidContractEndsAtTheLimitOfOpenTransactions`, `TestEarlyCompactionsStayWithinTheirBytes`, `TestWorkPassesForTheTransactionsThatHaveExhaustedTheSpace` and `TestMessagesUseTheReserveByTheirPriority`.
The last replaces a test that expected the refusal of an awaited publication. `TestMessagesToWaitersLeaveAReserveOnDisk` now requires a refusal that names the disks or the state.

## What stays open

| Case | Why |
|---|---|
| A cancellation or a move waits for a deferred answer | Giving that answer a priority would let a mass cancellation turn the borrowed space into history, which nothing frees. Both now proceed once larger transactions have ended. |
| 700 records of 600 kB that resume together took 300-640 MiB with a `GOMEMLIMIT` of 256 MiB | Heap profiles had several causes: up to 146 MB of rows that queries and replays had loaded, 152 MB of queued tasks, and 187 MB of cells. Each needs its own budget of bytes. |
| On disks of 200 MiB, those stages of 60 kB still fill the disks of one or two nodes at times | That happened in 5 of 7 runs, and in 3 of 5 before the priorities, on a contended host. The group continued. A margin of 20 MiB is less than one spill, so the manual now requires 1 GiB. |
| A new leader counts pending fetches only once it has loaded them | Parents can start children meanwhile. The count in the state includes the waiting parents, which would then wait for themselves. |
| Each extension of a deadline enlarges the row | Dropping an old position lets a list in progress return the transaction twice. |

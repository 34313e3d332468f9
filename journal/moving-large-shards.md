# Moving large shards

## Problem

The hottest shipper has a fifth of all reservations, 600,000 in the standard profile, in one shard. A move listed, checked, exported, removed and imported them in one entry each.
Draining that shard paused it for 4.6 s, and stalled both groups. Growth therefore left shards with more than 8,192 transactions in place.
Ordinary moves missed their figures too: 195 s from 2 to 4 groups, with a p99 of 1,060 ms.

A profile of a growth at 1 million suspended had the source's part at 4.5% of all samples, on 5 of 20 nodes. It scanned each record five times and read it from disk each time (1.6),
flushed the records in flight (0.9), and listed and read the values from Pebble (0.4). The target's import was 1.0, and the history copy 0.6.

## Options

| Option | Result |
|---|---|
| A constant factor | Rejected. 600,000 rows in 1 s leave 1.5 µs per row for five serial passes. |
| Split the export and the import over entries | Rejected. It ends the stalls, but the pause grows further. |
| Move the counter first, and pull each reservation on demand | Rejected. A fifth of all contracts would wait for a move of their own. |
| Permanent mirrors of reservations in two groups | Rejected. Releases, stages, follow-ups, exports and later moves would all have to know them. |
| Reservations in the home, and only their sum at the owner | Rejected. It changes every commit, for the sake of a rare operation. |
| **Pre-copy, and resolve before each modification** | Chosen. The phases stay as they are, and no other move overlaps a pre-copy. |

`engine/handover/precopy.go` has the rule. Three choices kept it small:

- Pre-copied transactions are listed like any other, only in advance. So the argument of the phases covers them.
- The source hides them by toggling their numbers in the shard index. No scan needed a change, and no record is rewritten before the commit.
- One callback in `ModifyRecord` and `ModifyParticipation` withdraws a pre-copy before the export, and applies it after the commit. A list of the commands that change a reservation would have been fragile.

The source compares the sum of the pre-copied and exported reservations with each counter's reserved amount, and aborts the move if they differ.

Only granted reservations are pre-copied. The waiters and buffered messages of one key, and the values of one shard, still move in one entry.
For the seconds in which the later entries resolve the rest, an inspection can show a reservation in its old group, in both or in neither. Amounts are always exact.

## Other changes

| Change | Reason |
|---|---|
| The source cuts each batch to 6,144 transactions by its index | Group 0 sized a batch by the previous one, so any batch could contain a large shard. |
| The source decodes the records of a move before its pause, 512 per entry | Four of five reads from disk disappear, and the fifth leaves the pause. |
| Both groups pin the values of the shards off the loop | The simulator's `loop-read` check needs no exemption. |
| The target gets the list of deployments with the first history | It began to copy them after the history, which cost 5 s per added group. |

Their gains were not measured one by one: the local machine had a p99 of 350 ms at 8,000 contracts/s before any move, with a third of its CPU time stolen.

## The standard profile

One run of `freight bench --case resize` on an otherwise idle machine with 32 cores, and 403 s of steal time in 551 s. The pre-copy ran at 83,000 rows per second, its resolution at a work budget per entry,
and the plan ignored the sizes of shards. The run was stopped before its final check had ended.

| Figure | Required | Before | This run |
|---|---|---|---|
| 2 to 4 groups | 180 s | 195 s, with the large shards in place | 325 s |
| 4 to 2 groups | 180 s | 98 s without load | 136 s, of which 35 s had load |
| Longest pause | 1 s | 707 ms, or 4.6 s for a hot shard | 745 ms, for the hottest shard |
| p99 of a 5 s window | 250 ms | mostly 400 ms, at worst 4.2 s | mostly 260-600 ms, at worst 14 s |

The pause was as intended, and three guesses were wrong:

- **That a pre-copy may take a third of the state stage.** Two groups at 20,000/s have no such reserve. The source fell behind for 50 s with the hottest shard.
  The search and the resolution now take 25,000 rows per second. The hottest shard then needs about 50 s.
- **That the plan need not know the sizes any more.** The large shards add a third to the rows of a growth, and no other move overlaps them. The threshold is gone, but each group now gives away its smallest shards.
  The old groups thus keep the reservations of the hot accounts. `cluster move` can move those afterwards.
- **That reading the records once would shorten a move.** Without load a move of 4,600 rows still takes about 0.2 s, and under load 0.47 s. The rest is the eleven hops between groups.
  Batches were also emptier than before, because a shard that did not fit ended its batch. It is now skipped.

The two history copies took 10 s and 25 s, with a p99 of 190-350 ms during the second. Before any move, the p99 was 152 ms.
Smaller batches cannot reach 250 ms within 180 s, because the hops then dominate. What remains to try: moves from different sources at once, the second history copy beside the first moves, and no phase PLANNED after a commit.

After those changes only the shared machine was free. At 10,000/s with 24% steal time, the growth took 249 s, the longest pause was 1,228 ms and the p99 975 ms, against 678 ms before the first move.
Every answer was right. The two runs are not comparable, and that plan moved no large shard. So the paced pre-copy is unmeasured at full size, and so is the whole profile with the present code.

## Checks

`handover/model_test.go` visits the 123,000 states of one move and one transaction among three groups in 0.4 s, and finds a violation without each of nine rules.
It showed that two rules are redundant for a reservation: the home's vote also covers a prepare at the source, and the reports of LISTED and of FROZEN cover each other.
It has no stages, topics or timers, which only the tests of the real engine cover.

A quarter of the simulator's move seeds have a work budget of 1, at which every reservation is pre-copied. The check of the order after a restore now runs after moves too, by the map of the backup.

| Finding | Cause | Fix |
|---|---|---|
| A topic wait timed out 11 ms early on the clock of its owner | Its key and then its transaction had moved. The import gave the new owner the home's timeout. | It inherits the latest timeout of any owner. |
| A moved transaction seemed 4 s overdue | The checker compared the monotonic times of two groups. | It converts them, as the engine does. |
| The first fix let a message arrive 13 ms late | It also applied to a key in the transaction's former group. | That key keeps the home's timeout. |
| With 100 terminations per second, an account whose holders have follow-ups never moved | Each follow-up inherited a reservation after the source's list, so the shard never settled. An independent test on real processes found it. | The home adds a successor to the list. 40 of 40 moves then committed. |

# Backups and lists during a resize

**Problem.** A backup, a list and an export each combine one answer per group. All three assumed that a row never changes its group.

**The rule.** Such a result is valid only if every group has answered under the same epoch of the shard map. Each row then has one owner.

| Question | Chosen | Rejected by argument |
|---|---|---|
| A cut that divides a move's commit | Cut again. A node reports its map when it begins its checkpoint, so nothing has been downloaded. | The cut is consistent, but the moved rows are in a stream, where a restore cannot hold their requests. Pausing the moves races with the operator, and a killed backup would leave them paused. |
| An undecided move in a cut | The restored source aborts it, and the restore clears the target. | The target may name groups that the backup lacks. |
| A removed group | It has no part in a backup, and is `retired = true` in the restored topology. | Restoring it needs five machines only for the rest of a stream, whose outcomes are in look-ups anyway. |
| Lists | One request header, which the leader checks before and after the call. A first page is repeated, and a later one fails. | A field in each of six requests. A cursor that survives a move needs an order that is the same in all groups. |
| A finished transaction in a list | The group in which it ended lists it, and the present home does once that group is removed. | Always the present home: a copy is at the time of the copy, so growth would disorder half of the list. |

## What the first runs found

The engine's moves gave right answers in their first run on real processes. Every defect was on the operator's side:

- `counter export` hung after growth. It stopped receiving at 4,096 shards, while a group still sent empty pages for the shards of others. A test with the
  same layout had passed, because it depends on which group finishes first.
- Lists omitted the finished transactions of a removed group.
- Found by reading: `ExtendDeadlines` hashed by the number of groups, so it would have asked the wrong group. A node refused to reload a topology file with added groups.
  A pause could miss a group that copied the deployment during the call.

Two runs of `freight bench` at 1,500 contracts/s passed their checks: 2 to 4 groups and back, and 4 to 2. They had 17 faults during the moves, among them erased leaders,
groups without a majority and a kill of all nodes.

## Large shards

The hottest shipper has about a fifth of all reservations, in one shard. With 600,000 contracts of four shippers, draining a group paused a shard for 4.6 s on an overloaded machine.
The plan now keeps shards with more than 8,192 transactions in their group if it can. The old groups thus keep the work of the hot accounts. The gain was not measured by itself. [A pre-copy](moving-large-shards.md) has since replaced that rule.

## The standard profile

One run with 3 million suspended at 20,000/s, on 32 cores with 547 s of steal time:

| Figure | Required | Measured |
|---|---|---|
| 2 to 4 groups | 180 s | 195 s, of which the last 19 s had no load |
| 4 to 2 groups | 180 s | 98 s, but after the load had ended |
| p99 | 250 ms | 1,060 ms |
| Longest pause | 1 s | 707 ms |

The p99 of a 5 s window was 72 ms before the moves and about 400 ms for most of them. It was 170-210 ms from 95 s to 115 s, and 1.2-4.2 s from 120 s to 160 s.
No profile was taken, so neither cause is known. Moves run one at a time, so the next things to try are `targetRowCount` and concurrent moves from different sources.
Whether added groups raise the capacity on separate machines has not been measured.

# Splitting the engine by role and by shard

## Problem

`engine` was one package of 16,649 lines. An earlier review counted 651 methods of `State` and 41 containers, 24 of them sets of three untyped words.
Any method could change any table, and nothing could list the rows of one shard.

## Method

We first recorded logs: 574 from 150 simulator schedules, and 2,965 from the engine's tests. A replay hashes each entry's history block, chunks, runnable
transactions, changes, clock and next timer time. 516 of the tests' logs stop early, at the same entry in every build; we assume that their tests had
written state outside the log. In all, 576,815 entries with 124,244 outcomes cover 72% of the old package's statements.

We then cut the cycles between roles inside the one package, and let a `go/types` program move each declaration, qualify and export what crosses a package,
and list each use against the intended imports. Its first run listed 18. Every log gave the same hash after the split, and again after the index by shard.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| The home and the owner within one group | Direct calls through an interface, with concrete arguments. Answers are queued, as before. | Queueing requests too changes the order of sequences, and a one-phase commit must check and apply in one step. |
| One request can concern any kind of key | `participant` dispatches, and `counter`, `lock` and `channel` each remove their own holds. | Callbacks from each role into a generic release, which had hidden the cycles |
| Typed sets | A row is a struct of up to three words, reinterpreted as the item of the existing B-tree. The registry checks the layout. | Conversion methods are indirect calls in Go's generics. Not measured. |
| Finding a shard's rows | A cell begins with the shards of its record, and each table derives an append-only list per shard. A record that never gets a cell costs nothing. | A separate record for each hold outside its transaction's shard adds a record to most contracts. Not built. |

Timers, queues and locks follow from transactions, holds and messages, so they need no index of their own. The data store was keyed by shard already.
`ExportShard` and `RemoveShard` need a settled state. A live move also needs references and messages that name shards instead of groups. That changes
behaviour, so it is not part of this change.

## Cost

Paired runs of `BenchmarkApply` on the loaded machine varied by 15%, which hid the limit of 5%. So we recorded its log once (3 groups, 200,000 suspended,
100,000 contracts), counted instructions with Cachegrind, and summed each entry's least time over seven replays.

| Per contract, one replica of each group | Instructions | Time |
|---|---|---|
| Before | 81,525 | 16.0 µs |
| Split | 83,023 | 16.5 µs |
| With the index by shard and the task queue | 86,131 | 17.3 µs |

Wrong guess: an append to a shard's list would be a store that the processor does not wait for. With 4,096 lists, its cache misses were 5% of `Apply`.
The writes are now batched and prefetched, and the whole index takes 4.7% of a profile. With that and other savings, a contract took 82,826 instructions,
but in four paired runs still 5 to 12% more time than before the split. So the limit holds for instructions, and is missed for time.

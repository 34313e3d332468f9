# The marginal cost of a contract

## Problem

60,000 contracts/s on 32 cores leave about 320 µs of node CPU per contract, and the nodes took 410-450 µs. With documents of 4 kB,
8,000/s on 14 cores had to stay within a p99 of 100 ms.

## Where the time goes

Two groups at 30,000/s on an overloaded shared machine, as shares of all CPU. The profiler inflates context switches.

| `Apply` | Feed | Fetches and signatures | Player | Workers | Replays, copies | Scheduling stage | History | API | Collector |
|---|---|---|---|---|---|---|---|---|---|
| 25% | 13% | 11% | 10% | 9% | 5% | 4% | 3% | 2% | 2% |

No call path has more than 2% of `Apply`, and no call site of the allocator more than 0.3% of the total. Single runs of 8 s on a quiet
32-core machine with 300,000 suspended, after the first two changes below:

| Groups, rate, `batch_interval` | Nodes, µs | p50, p99, ms | Context switches/s | Steal time, s |
|---|---|---|---|---|
| 2, 30,000/s, 2 ms | 523 | 41, 67 | 180,000 | 0.4 |
| 2, 50,000/s, 4 ms | 367 | 91, 143 | 126,000 | 0.3 |
| 3, 60,000/s, 5 ms | 415 | settled 51,000/s | 88,000 | 9.4 |
| 4, 60,000/s, 6 ms | 408 | settled 51,600/s | 104,000 | 2.5 |

## Each change by itself

`Apply` is `BenchmarkApply/groups=3` with 30,000 suspended. The variants took turns on one core, in one run of 200,000 contracts, so 2% is
near the noise. A share of a profile is what the removed work took, and so an upper bound.

| Change | Gain |
|---|---|
| A B+ tree for `memory.Item` instead of a generic B-tree, which calls a function per comparison | 5% of `Apply` |
| Batches of 64 writes to the index by shard | 2% of `Apply` |
| Marks of prepared transactions only before a barrier; no indirect call for a record's header | 2% of `Apply` together. In the overloaded cluster they had 7% and 2% of it. |
| Prefetching the marks with their accounts | 2% of `Apply` |
| No zeros ahead of the log while the mean record is above 32 KiB | 27% fewer bytes written with documents. No other change affects the writes. |
| No copy of a large input for its hash, and spare capacity after a large choice | 1.5% of the profile with documents |
| Timer slack for the feed's monitor thread | That thread had 11% of the feed, by its own CPU clock |
| The client skips the sweep of a backlog with one context | 3.7% of the overloaded profile, and nothing without a backlog |
| Sorting the members of a canonical object without a map | 4.3-4.6 to 3.5-3.6 µs per start |

The marks of prepares and the client's sweep both grew with the backlog, so they made an overload worse.

## Result

**The 320 µs and 60,000/s are missed.** These are three alternating runs of 8 s on 32 cores, of commit 89c9508e and the same commit with the
changes above reverted. Every answer was right.

| Load | Measure | Without | With |
|---|---|---|---|
| 2 groups, 45,000/s, 300,000 suspended | Nodes, µs | 457, 414, 423 | 415, 409, 419 |
| | p99, ms | 1,307, 1,346, 361 | 943, 956, 2,124 |
| | Steal time, s | 22, 24, 17 | 30, 27, 35 |
| 1 group on 14 cores, 8,000/s, documents, 30,000 suspended | Nodes, µs | 1,104, 1,107, 1,080 | 1,077, 1,058, 1,096 |
| | Feed, µs | 93, 93, 89 | 78, 77, 80 |
| | p99, ms | 69, 103, 73 | 64, 62, 77 |
| | Disk writes, MB/s | 389-434 | 282-296 |
| | Steal time, s | below 0.5 | below 0.5 |

The nodes' 2% are within the spread, and the steal time makes the first latencies meaningless. Two runs of three groups with `GOMAXPROCS=12`
were lost to steal time too, so it is open whether the local cluster's limit of five threads delays such a leader.

**With documents, only the short runs meet 100 ms.** One run of 25 s had a p99 of 287 ms, and 79, 289, 327, 96 and 102 ms per five seconds.
The disk wrote up to 376 MB/s in the slow part, which suggests a snapshot; the cause was not established. Before the change to the log, the
first run on a fresh virtual machine had 366 ms, and the next one, with its data in memory, 49 ms.

## Wrong guesses and rejected changes

- **Arrivals do not set the p99.** Their extra hop costs 7 ms at the median, but in the first run above the p99 was 64.6 ms for proofs
  and 66.9 ms for all contracts. The protocol of topics is unchanged.
- **Compressing the history on each replica is not the limit with documents.** It has 7% of the CPU and runs in the background.
- **Profile-guided optimization** again gained 0-3% of `Apply`, also after the engine's split into packages.
- **More timer slack for workers.** Their monitor threads have 1.4% of all CPU. Saving half would make the watchdog's limits coarser.
- **Sharing inputs and records with the scheduling stage** could save 3% of the leader's state stage. A waiting fetch would then keep a
  whole log entry in memory. It was not built.

# The cost of format version 5 on the main job

The new rules should leave the path from proof to commit almost unchanged. These are alternating runs of
`freight bench --duration 15s` with 3 million suspended, against the third release (28262a5a), each series on an otherwise idle
32-core virtual machine. Every answer was right. Values are in the order of the runs.

| Series | Groups, rate | Commit | p99, ms | CPU per contract, µs | Attested by all, % | Steal time, s |
|---|---|---|---|---|---|---|
| 1 | 2, 30,000/s | 28262a5a | 204, 110, 81 | 554, 569, 550 | 100, 99.9, 99.6 | 49, 3.4, 0.6 |
| | | be42587e | 111, 81, 144 | 582, 569, 579 | 99.7, 99.7, 99.6 | 3.7, 0.5, 12 |
| 2 | 2, 30,000/s | 28262a5a | 829, 183, 120 | 590, 633, 586 | 92.2, 99.6, 98.1 | 73, 2.4, 0.4 |
| | | 7b362f21 | 102, 97, 137 | 565, 558, 600 | 99.8, 100, 98.1 | 6.9, 0.4, 1.6 |
| 2 | 2, 45,000/s | 28262a5a | 12,078, 711, 6,165 | 643, 459, 547 | 91.8, 90.0, 94.1 | 22, 0.4, 0.6 |
| | | 7b362f21 | 675, 311, 521 | 453, 442, 468 | 95.5, 98.5, 91.9 | 3.5, 0.4, 0.7 |
| 2 | 1, 35,000/s | 28262a5a | 594, 11,420, 1,597 | 341, 425, 331 | 88.4, 90.0, 84.6 | 0.9, 0.1, 0.1 |
| | | 7b362f21 | 12,914, 4,412, 129 | 520, 362, 337 | 67.7, 72.5, 100 | 0.3, 0.1, 0.1 |

At 30,000/s the median CPU rose by 4% in the first series and fell by 4% in the second, so no change is established. The second
host was slow also without steal time: the third release missed its own published figures by far. Its overloaded runs therefore show
no gain of version 5. One group at 35,000/s was beyond the capacity of both commits there, and needs a comparison at a lower rate.

Two small costs are known from microbenchmarks: [`http.ReadResponse`](http-transports.md) adds 1 to 10 µs per fetch, and
`BenchmarkApply` allocates about 11% more.

## After the split, the scheduler and the shorter commit path

Three alternating runs of the standard profile, with two groups at 30,000/s:

| Commit | p99, ms | CPU per contract, µs | Attested by all, % | Bytes per suspended contract | Steal time, s |
|---|---|---|---|---|---|
| 28262a5a | 99, 103, 91 | 561, 580, 558 | 99.5, 100, 99.3 | 217, 312, 201 | 2.2, 6.4, 2.5 |
| e8cd2be7 | 90, 94, 79 | 522, 534, 517 | 100, 100, 100 | 549, 527, 599 | 0.4, 2.3, 0.8 |

CPU fell by 7%, and the ranges of the p99 overlap. Runs with 200,000 suspended had suggested 62-67 ms, so the small profile misleads.
Memory per suspended contract has more than doubled. The cause is not isolated; the shard index and the more frequent snapshots are candidates.

## Clearing 8 GiB at start-up

In 4 of 30 new clusters, one node's memory grew by gigabytes before its first election. The first guess was a loop in the new failover code.
A stack dump showed the reservation of huge pages, which the third release has too: `make` clears its whole range if that begins in a freed page.
`strings.Builder.Grow` does not. The bridge still has the old code.

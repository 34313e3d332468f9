# The regression since the third release, and small savings

## Problem

On 32 cores, the main job had to cost no more than in the fourth release, and reach 45,000/s within a p99 of 100 ms. The work after the third release had cost 10% more CPU, for an unknown reason.

## The regression

`perf` sampled all processes of two groups at 20,000/s with 1 million suspended, for 8 s. Each column is one run on a shared machine, in µs per contract and summed over all replicas.
The profile of ba00a250 is from 24,000/s with 1.5 million, so its fixed costs weigh less.

| Component | Third release | Fourth release | ba00a250 |
|---|---|---|---|
| Decoding and `Apply` | 168 | 176 | 183 |
| Row reads | 0 | 17 | 36 |
| Spills and snapshots | 0 | 19 | 24 |
| Collector and prefaulting | 12 | 16 | 19 |
| Log, Raft, peer sockets and Go's scheduler | 189 | 147 | 143 |
| Workers, their pipes and replay tasks | 109 | 110 | 112 |
| Fetches and signatures | 63 | 66 | 63 |
| Other | 95 | 105 | 102 |
| **Nodes and workers** | **636** | **656** | **682** |

**The cause is [keeping the rows on disk](rows-on-disk.md).** Row reads, spills and the more frequent snapshots cost the fourth release 35 µs that the third did not have, and the collector and `Apply` 12 µs more.
Its shorter commit path saved about as much in the log, the network and Go's scheduler, but those costs are per entry, and so weigh less at a higher rate.
The read-ahead then raised the cost of the reads, by an amount that this table overstates, since more of the rows were on disk. `Apply` itself has grown by 9%, in no single function.

## Each change by itself

A share is that of the changed function in the profiles above and in one of the same job with all changes, relative to `Apply`. The machine was too noisy for times.

| Change | Without | With |
|---|---|---|
| [Mapped segments](mapped-segments.md) | | 3-6% less CPU |
| The deletion of a row takes its size from the record, and prefetches its bit of liveness | 1.7% | 0.4% |
| The shard index collects 16,384 changes instead of 64, and applies them in the order of their shards | 2.7% | 1.6% |
| A spill prefetches its cells | 1.1% | 0.7% |
| The lists of a result no longer allocate a prefetch queue of 3 kB each | 4.3%; 3% of the allocated bytes | 4.2%; none |
| 2,048 instead of 8,192 free records. They had been 23 of the 33 MB that a follower's collection scans. | 5.5% | 5.0% |
| The collector's headroom halves in 22 s instead of falling at once | Huge pages cover 47-72% of the heap; 49,000-91,000 page faults in 30 s | 67-87%; 16,000-40,000 |
| A spill moves 256 instead of 2,048 rows between two entries | 0.75 ms per step | Not measured by itself |

The row on the headroom is one run each of one group at 12,000/s, directly after a load. The runtime returned the load's headroom to the kernel in pieces of 64 KiB, and the pages came back small.
A short trial now also inherits some of that headroom, and so has fewer collections than a long one.

## What failed

| Attempt | Result |
|---|---|
| Prefetching an entry ahead of its decoding | 3.4% of `Apply` with and without it. Not committed. |
| Huge pages for the code | Not built. Random reads of 4,096 cached lines took 28 ns in huge pages and 38 ns in small ones, against 7 ns for 1,024 lines, so the host's pages are probably small. |
| Looking for stalls | One group at 18,000/s logged each entry, collection, spill, audit and snapshot. While the machine was quiet, they raised the time from an entry's proposal to the end of its `Apply` from at most 4-5 ms to 6-16 ms. The longer episodes had slow fsyncs, or threads that waited for a CPU. |

## Result

Three alternating runs of the standard profile on two groups and 32 cores, with trials of 15 s. The build has all changes above, and the day's changes to the commit path. Every answer was right.

| Build, rate | CPU per contract, µs | p99, ms | Attested by all five, % | Steal time, s |
|---|---|---|---|---|
| Fourth release, 30,000/s | 609, 563, 554 | 170, 126, 104 | 93.9, 98.8, 100 | 4.5, 0.5, 0.3 |
| This, 30,000/s | 600, 545, 514 | 85, 110, **184** | 100, 100, 100 | 9.2, 1.2, 0.4 |
| This, 45,000/s | 453, 446, 448 | **1,394, 114, 190** | 90.4, 99.3, 97.5 | 30, 0.4, 0.6 |

Each pair has 1-7% less CPU, and the ranges of the p99 overlap. **45,000/s settle, but not within 100 ms.** The peak of resident memory at 30,000/s rose from 11.5 to 18.8 GiB, with the mapped pages and the slower fall of the headroom.

## What stands in the way

- **The state stage is 89-94% busy on the leaders at 45,000/s, and 81-85% on the followers**, which is 40 µs per contract. Outside prefetching, copying and system calls, no function has more than 3% of it. A contract touches several pages for each of
  its seven commands, and each costs a TLB miss on this host. The lower bound that is known is the 14-18 µs of [a replay on an idle machine](apply-cache-misses.md).
- **A third group does not fit.** At 15,000/s a group's nodes take about 7.5 cores, so three would need about 30 with the workers, the feed and the player. That was not run.
- **Fewer entries save CPU, but not latency.** With a `batch_interval` of 3 and 4 ms, single trials took 486-496 and 444 µs at 30,000/s, with a p99 of 97-151 ms. At 45,000/s they had 135-240 ms. The default stays.
- **The first trial after the load is slow for another reason.** Its worst runs have the least CPU time and an idle state stage: 184 ms at 66% on the leaders. That suggests slow log writes, which were not measured on that machine.

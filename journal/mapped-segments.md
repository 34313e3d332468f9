# Reading cached rows from a mapping

## Problem

A resumed contract reads 1.5 rows on each replica. In a profile of two groups at 24,000/s with 1.5 million suspended, that took about 5% of all CPU: `preadv2` 1.7%, and the rest
the [read-ahead](row-read-ahead.md), with its second look-up of each row, its map and a thread's wake-up per entry. The leader's predictions cannot read ahead, and took 5.7% of its state stage for their reads.
All of those rows were in the page cache.

## Options

| Option | Result |
|---|---|
| A larger `state_cache_bytes` | Not built. The rows would be in anonymous memory and in the page cache. |
| `io_uring` | Not built. Four fifths of a read were the page cache's look-up and copy, not the system call. |
| A mapping, with `mincore` in the background | Not built. Its cost grows with the state, and its answers age. |
| A mapping that is suspended after a major page fault (chosen) | See below. |

A mapping had been rejected for three reasons:

- **A cold page blocks the stage.** Each copy is timed. If one takes 20 µs and the process has had a major page fault, all mappings are suspended for 0.5 s, and the read-ahead works as before.
  A node with a cold disk thus waits for one row of at most 16 KiB every 0.5 s. That fault keeps its P, so a garbage collection waits for it too: on a stalled disk, the node then acts
  like a paused one. The kernel does not count about one wait in 500 as a major fault, which an independent test found; the next cold row then suspends the mappings.
  The suspension at first lasted 5 s. When `perf` attached to a cluster, six of ten nodes then read ahead for seconds, presumably because a page fault that is retried counts as major.
- **A read error is a signal.** `debug.SetPanicOnFault` turns it into a failed copy. The ordinary read follows, and reports the error.
  An independent test truncated or overwrote 23 live segments under load: each node was rebuilt, and none crashed.
- **Mapped pages count as resident memory.** That remains. `freight` now leaves a node's mapped files out of the bytes per suspended contract and of the soak run's memory, but not out of the peak.
  It at first left out those of the workers too. `TestUsageIncludesWorkersAndExitedProcesses` then failed now and then, because the nodes' heaps differ by more than the rest of a worker's memory.

## Measurements

Three alternating runs against ba00a250 on 32 cores, with the standard profile on two groups and trials of 13 s. Every answer was right.

| Rate | Measure | Without | With |
|---|---|---|---|
| 30,000/s | CPU per contract, µs | 636, 610, 613 | 594, 593, 484 |
| | p99, ms | 254, 118, 142 | 85, 89, **271** |
| | State stage of the leaders, busy | 77-83% | 75-78%, and 64% |
| 40,000/s | CPU per contract, µs | 522, 513, 506 | 489, 491, 483 |
| | p99, ms | 167, 155, 170 | **271**, 148, 131 |
| | State stage of the leaders; of the followers | 96-99%; 81-84% | 89-94%; 78-82% |
| | Peak resident memory of all nodes, GiB | 11.4-12.1 | **17.4-18.0** |

The gain is 3-6% of the CPU. The third run at 30,000/s had twice the usual median and little CPU time, which suggests slow log writes; it is no gain. The first at 40,000/s had 16 s of steal time.
A cold disk was not measured again.

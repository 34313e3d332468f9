# Threads, socket loops and other tuning

## Problem

After [the search for structural savings](limits-of-the-rate.md), 30,000/s still had a p99 near 100 ms. A new profile of all processes was as flat as before: `Apply` had 21%, the kernel 36%, and no avoidable
call path more than 1% outside snapshots and the workers' monitor threads. A leader's threads waited 1.2-2.0 s per second for a CPU, also with 28 of 32 vCPUs idle. I attribute that to waking halted vCPUs.

## Settings

A temporary patch changed them between trials on one cluster: two groups, 600,000 suspended, no snapshots, 16 Ps in the leaders, **one trial of 5 s each** on 32 AMD EPYC vCPUs.
Only rows of one block are comparable. CPU is in µs per contract.

| Variant, 30,000/s | p50, p99, ms | Nodes + feed | Steal time, s |
|---|---|---|---|
| 4 socket loops in the node, 7 in the feed | 67, 120 | 576 + 66 | 14 |
| And zeros ahead of the log for records of any size | 66, 113 | 613 + 67 | 3 |
| And at most two workers | 60, 161 | 612 + 68 | 2 |
| | | | |
| 2 and 2 socket loops | 56, 94 | 580 + 52 | 3 |
| And 0.5 ms to collect signatures for a batch | 56, 98 | 569 + 52 | 3 |
| And worker batches at twice their interval | 56, 106 | 564 + 52 | 2 |
| | | | |
| 1 and 2 socket loops, 4 Ps in followers | 48, 84 | 552 + 48 | 0 |
| And entries 3 ms apart | 56, 91 | 515 + 49 | 0 |
| And four times the collector's headroom | 48, 92 | 540 + 49 | 0 |
| 2 Ps in followers | 54, 149 | 576 + 51 | 0 |

Nodes now have 2 socket loops and the feed 4, which saves the feed about 10 µs. The other variants were within the spread, or traded latency for CPU.

**Snapshots were the only large lever.** At 42,000/s the p99 was 143 ms without them and 662 ms with them, and all five replicas attested 100% against 70% of the commits.

Workers write their results with raw system calls. Their monitor threads had 3.6% of a profile on a loaded machine, and an ordinary write can restart their polling. The gain was not measured by itself.

## The fixed cost

One group at 2,000/s takes 3.7 cores with entries 2 ms apart, and 2.5 cores at 4 ms. The p50 then rises from 18 to 26 ms. Spacing only sparse entries further would approach the target of 1.9 cores,
but every lightly loaded group would pay that latency, as would clients in a closed loop. The default stays.

## A thread for each stage

Commit `ce3d7f11` gave each stage and job queue a thread that waits on a futex and releases its P. A handoff then wakes one thread, instead of a searching thread and its successor. The next commit removed it.
Each cell is p50, p99 in ms, and the nodes' µs per contract.

| Load | Runner goroutines | Threads | Steal time, s |
|---|---|---|---|
| 1 group, 2,000/s | 18, 22, 1,779-1,811 | 17, 22, 1,712-1,720 | 0, 0 |
| 1 group, 15,000/s | 30, 44, 501 | 28, 39, 461 | 0, 0 |
| 2 groups, 6,000/s, zones | 51, 71, 1,672 | 52, 75, 1,739 | 0, 0 |
| 2 groups, 30,000/s, standard profile | 52, 117, 630 | **75, 169**, 544 | 2, 1 |
| 3 groups, 30,000/s, standard profile | 88, 236, 695 | 59, 107, 680 | 9, 1 |

Side by side on a saturated machine, the threads used 9-27% less CPU, and had the higher latency in five of six trials. My untested explanation: a thread that blocks on a futex never polls the network,
so frames wait while the polling thread runs a long goroutine. The latency is the target, so the change was dropped. A dedicated poller might keep its gain.

## Skipped replicas

On separate machines only 76-97% of the commits were attested by all five replicas, against 97% in one run of the third release. The code had two causes, whose shares were not measured:

- A follower counted as lastingly slow after two stalls that were seconds apart, because only a round under load could end the series. Now any round that it answers in time does.
- After one timeout, a follower was not awaited for up to 2 s, although it kept up for most of them. It is now awaited as soon as it does, with a fifth of the timeout.
  A further stall then delays the commits in progress by 10-20 ms.

## Result

The [final runs](../docs/performance.md#rates) use 6% less CPU than the third release, but the first trial after the load had a p50 of 64-67 ms against 44-52 ms, without steal time.
An hour earlier, commit `5892cc18` had 52 ms. Less CPU with more latency means fewer entries, so I suspect slow log writes while the disk still absorbs the load; that was not measured.
The bad run of the stage threads has the same signature, so the threads may have been dropped for the wrong reason.

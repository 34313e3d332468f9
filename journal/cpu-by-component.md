# The CPU of a contract, by component

## Problem

60,000 contracts/s on 32 cores need about 450 µs per contract for all processes together, and the main job took about 600. At 30,000/s, the state stages of two groups
were 70-80% busy. This looked for a large avoidable cost with `perf`, which also sees the workers, the feed, the player and the kernel. **There is none, and the target is missed.**

## Where the time goes

Two groups at commit 6ed2c2ce, on a shared machine with 32 Xeon vCPUs, in µs per contract and summed over all replicas. The samples are scaled to the CPU time that `freight bench` reported.
The first run had the standard profile at 30,000/s. With 90 s of steal time it settled only 22,500/s, so it shows a saturated cluster, whose entries are large.
The second had 30,000 suspended contracts at 6,000/s, and shows the fixed costs.

| Component | Saturated | 6,000/s |
|---|---|---|
| Decoding and `Apply`, without row reads | 191 | 284 |
| Row reads | 24 | 0 |
| Workers | 57 | 173 |
| Fetches | 40 | 66 |
| Signatures | 23 | 45 |
| Raft and peer sockets | 34 | 244 |
| WAL | 11 | 134 |
| Snapshots and spills | 34 | 2 |
| The leader's scheduling and look-ups | 34 | 84 |
| Replay tasks and worker pipes | 32 | 102 |
| History | 26 | 42 |
| API | 20 | 98 |
| Go's scheduler | 28 | 230 |
| Garbage collector and prefaulting | 25 | 30 |
| Other | 25 | 130 |
| **Nodes and workers** | **605** | **1,665** |
| Feed; player | 66; 48 | 91; 165 |

The kernel has 27% and 38% of all samples, and the allocator 7%. Outside prefetching and copying, no function of the nodes has more than 1.1% of the first run.
Prefetching has 14% of `Apply`. A decoded `Transaction` has grown from 21 to 30 cache lines, which was not undone.

## Each change by itself

Wall time was useless on this machine, whose load average reached 200. Two clusters therefore ran **at the same time**, with and without the changes, and shared the steal time.
Each had two groups, 800,000 suspended contracts and 11,000/s, and 15 s of samples. A share is that of the changed function in `Apply`, of about 13,500 samples.

| Change | Without | With |
|---|---|---|
| The shard index appends ascending numbers, and a merge copies the runs between its changes | 3.5% | 2.5% |
| A full audit prefetches the records that it writes. That flush pauses every replica at once. | 2.0% | 1.5% |
| A barrier prefetches the prepares that it marks, which happens only behind a backlog | 2.2% | 1.9% |
| One look-up for the class of a start | 0.8% | 0.5% |
| Canonical integers and keys without `big.Int` and strings: 2 allocations instead of 29. The share is that of the nodes. | 0.8% | 0.5% |

Together they save about 2% of `Apply`. **The cluster's CPU per contract shows no gain**: 758 µs without and 762 with them.
The shard index at first took 6.4 instead of 5.0 bytes per number in `BenchmarkShardIndex`, because its changes reached a larger capacity. It now merges when they are full, and takes 4.9.

## What failed

| Attempt | Result |
|---|---|
| Profile-guided optimization, with the cluster's profiles | 6% of `BenchmarkApply` in one pair of runs on one core. Side by side in three trials, the cluster took 762, 750 and 754 µs with it, and 754, 734 and 757 without. A build takes 8 minutes of CPU. |
| Five instead of two seconds of allocation between collections | At most 1%. In another run, three times the headroom raised the p99 from 97 to 174 ms, because the first touch of memory is slow in these virtual machines. |
| Ascending deadlines bypass the merge of their bucket | 1.8% to 1.6% of `Apply`, within the noise |
| Looking for an unmarked prepare before a marked one | 1.4% to 1.5% |

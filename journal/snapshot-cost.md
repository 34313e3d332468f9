# The cost of frequent snapshots

## Problem

With segments, `freight bench --case capacity` used 17% more CPU per contract and lost 4 to 14% of its rate ([rows-on-disk.md](rows-on-disk.md)).

## Suspected cause

The interval between snapshots follows their size, which fell from 240 to 30 MB. They thus came every 5 s of `Apply` instead of every 40 s, and a trial of 7 s, which had rarely met one, now had one on each replica.
A profile of one overloaded group with 600,000 contracts and 500,000 accounts had 231 s of CPU in the nodes, and 40 snapshots.

| Part | Share of the nodes' CPU | Per snapshot, s |
|---|---|---|
| The verifier's scan of the counters | 3.2% | 0.18 |
| Pebble's compactions, one per eight checkpoints | 2.3% | 0.13 |
| The dump of the rows in memory, up to 32 MiB | 2.0% | 0.11 |
| The verifier's load of that dump, into fresh memory | 1.9% | 0.11 |
| Spills | 1.1% | |
| Reads of rows, in another profile | 2.5% | |

The earlier suspects, the system call per read and fuller hash indexes, were minor in these profiles.

## Changes

| Change | Effect by itself |
|---|---|
| The verifier caches no counter, and decodes no segment's hashes into a copy | Half of its CPU in profiles, but **none in the benchmark**: 42,600, 41,900 and 48,600 contracts/s at 505, 520 and 479 µs, against 49,500, 50,600 and 52,000 at 431, 438 and 409 µs without segments |
| Rows in memory are spilled before a snapshot, which then links them | By design, the third and fourth rows vanish. **Again none in the benchmark**: one run with both changes and the other work of that day had 44,000/s at 506 µs. |

In that comparison, a whole run took the same CPU time with and without segments, a median of 1,128 s. That suggests that the earlier snapshots cost as much in total, but outside the trials.

**The loss remains, and its cause is not proven.** The profiles came from an overloaded machine, and two changes that should have removed half of a snapshot's CPU time gained nothing on a quiet one.
The next steps are a profile of both builds on a quiet machine, a run without snapshots, and trials of several minutes.

Skipping or sampling the scan of the counters was rejected: it is the only proof that a checkpoint is right before its log is deleted.

## Loading

Building the indexes of a million rows took 4.3 s of CPU on an overloaded machine. Presizing the waiters, prefetching the locations and merging each shard's list once made that 3.5 s.
Writing each new page of an index before a probe reads it, which saves a second page fault, made it 3.0 s. The time still grows with the number of rows.

## Ten million contracts

[performance.md](../docs/performance.md#state-on-disk) has the figures. While the segments were dropped from the page cache twice a second, one group settled about 12,000 contracts/s instead of 21,000, and each node read
4.9 to 7.2 GB. `Apply` waits for the disk once per 32 commands. Starting the reads of an entry when it is appended, or on other threads, was not built. Neither was a download that reuses segments: they differ
between replicas, so it would help only a repeated download.

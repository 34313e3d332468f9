# Catch-up behind 3 million contracts

[log-compression.md](log-compression.md) has since compressed the log and the snapshots.

One group at 15,000 contracts/s, one run each. The target is 30 s, with the p99 holding.

| Snapshot interval, and loading | Restarted | Empty | p99 of the run |
|---|---|---|---|
| One snapshot size of log; records inserted one by one | 24.2 s | 32.3 s | 93 ms |
| Half a snapshot size; index presized, inserts prefetched | 24.2 s | 25.1 s | 144 ms |
| The same with 50 million outcomes in the history | 21.1 s | not within 33 s | 157 ms |

I changed both at once and kept them, because the empty replica met its target. That may have been a bad trade. The time depends on how old the latest snapshot happens to be,
so single runs say little. And the p99 got worse, here and in the ten-minute run of one group (183 ms, against 74 ms in a 70 s run before the change), where five replicas
share one disk and each writes 1.1 GB about every 40 s.

With the large history the empty replica also backfills at up to 64 MiB/s while it replays. Holding the backfill until the log has caught up is untried.

## Snapshots were the cause

A run of 100 s with the disk's counters beside the p99 of each five seconds showed it. The p99 was 81-94 ms without snapshots, 135-140 ms while one was written at
760-1,380 MB/s, and 217-226 ms while one was deleted: the file system discarded 1.2 GB in one commit, and the time in flushes rose from 75 to 240 ms per second.

- A dump is now written at 160 MiB/s, and a download at 320 MiB/s.
- A large file is unlinked and then shortened in steps of 8 MiB. A write lease proves that nothing else has it open.

With the first and the last of those, and a faster `Apply`, 130 s with both restarts had a p99 of 97 ms, and the replicas caught up in 15.8 and 26.5 s (one run). Because
the second figure depends on the age of the snapshot, the interval is now a third of a snapshot's size.

## A third was too often for small states

Three groups at 30,000/s then had a p99 of 651 ms over ten minutes, with half of the seconds above 100 ms. Each of 15 replicas wrote 370 MB after every 150 MB of log. Runs of 70 s,
one each; the two with frequent snapshots also lost more CPU time to the host, so the cause is likely but not proven:

| Least log between snapshots | Three groups: p99, disk writes | Four groups |
|---|---|---|
| 64 MiB | 113 ms, 390-560 MB/s | 118 ms, 300-680 MB/s |
| 600 MB | 84 ms, 280-400 MB/s | 70 ms, 240-500 MB/s |

Catching up depends on the size of the log, whatever the size of the state. The default is now 384 MiB, about what one group with 3 million contracts already had.

## Three groups for ten minutes with 384 MiB

Two runs had a p99 of 153 and 197 ms, at 422 and 412 µs per contract. The median second had 84 ms. Of the 78 and 66 seconds above 100 ms, 54 and 60 were in the first two minutes.

A third run of 150 s recorded the machine's counters. In its first 40 s the disk took 270-510 MB/s and the host withheld up to 2.7 cores. From 66 to 90 s, three to four cores waited for the disk instead
of 0.5, and the p99 of a typical second was 176-234 ms. Later periods with as many writes and discards (530 and 265 MB/s) had 90 ms. So the cause seems to be the host's disk while
the data directories grow to their full size, and not one of the node's operations. That is not proven.

Fifteen replicas write about 200 MB/s of log and history, and 140 MB/s of snapshots. Compressing both should more than halve that. It needs a new format version, and was not built.

Four groups then passed twice, with 86 and 74 ms at 491 and 477 µs. Their first minute was also the worst, with 26 of 40 and 7 of 17 slow seconds.
One group at 15,000/s had 96 ms on a quiet host, against 84 ms in one earlier run; both had 23 slow seconds. I did not find out whether that is noise.

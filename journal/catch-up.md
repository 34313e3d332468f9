# Catch-up behind 3 million contracts

One group at 15,000 contracts/s, one run each. The target is 30 s, with the p99 holding.

| Snapshot interval, and loading | Restarted | Empty | p99 of the run |
|---|---|---|---|
| One snapshot size of log; records inserted one by one | 24.2 s | 32.3 s | 93 ms |
| Half a snapshot size; index presized, inserts prefetched | 24.2 s | 25.1 s | 144 ms |
| The same with 50 million outcomes in the history | 21.1 s | not within 33 s | 157 ms |

I changed both at once and kept them, because the empty replica met its target. That may have been a bad trade. The time depends on how old the latest snapshot happens to be,
so single runs say little. And the p99 got worse, here and in the ten-minute run of one group (183 ms, against 74 ms in a 70 s run before the change), where five replicas
share one disk and each writes 1.1 GB about every 40 s. I have not shown that snapshots are the cause; that comparison is the next thing to run.

With the large history the empty replica also backfills at up to 64 MiB/s while it replays. Holding the backfill until the log has caught up is untried.

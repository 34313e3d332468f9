# The time to restart a whole group

## Problem

In an earlier probe, three of twelve groups needed 12 to 17 s after a power cut. They replayed up to 384 MiB of log, and only the longest log could campaign, after its replay. The target is 5 s.

## Snapshot interval

Two groups on 32 cores, with 3 million suspended contracts at 30,000/s. All nodes were killed after 41 s. Three alternating runs each; in both, the longest log campaigns before its replay.

| A snapshot after | Busy cores | Median p99 of 5 s, ms | Snapshot loaded, s | Both groups serve, s |
|---|---|---|---|---|
| 384 MiB of log | 21.5, 20.1, 19.7 | 109, 86, 79 | 3.4-4.4 | 15.4, 10.6, 10.2 |
| As much time in `Apply` as the last snapshot took, about every 12 s | 24.1, 24.0, 23.5 | 330, 166, 181 | 3.3-3.9 | 8.0, 7.3, 6.6 |

The second row is the commit "Write a snapshot once its log would take too long to replay". It doubles the p99 and still misses the target, so the next interval grows with the snapshot: 4 s in `Apply`, or 1 s per 6 MiB.
By calculation, that leaves this workload near the first row, and limits the replay of a group with 250,000 contracts to 3 to 5 s. **The target is missed for large states**, and needs incremental snapshots.

A snapshot of 1.5 million contracts has 230 MB. Writing it takes 1 s of CPU, and the load that verifies it 3 s. Verifying only checksums would make snapshots about half as costly, but would not
show that the indexes can be rebuilt before the log is deleted. It was not built.

## Loading

In a profile, 3.6 s were 0.2 for the counters, 0.4 for decompression, 0.8 for copying cells into new pages, 0.4 for their index, and 1.8 for decoding them into the other indexes.

| Option | Result |
|---|---|
| Decode once, and pass batches of 1,024 records to three index builders | 3.3-3.9 s of user time instead of 2.4, and no clear gain on a busy machine. Dropped. |
| Decompress beside the parser, presize two indexes, and build the indexes in two independent scans | The loads in the table above: a median of 3.6 s instead of 3.8, with ten replicas loading at once. I had expected half. |

## Returning followers

In one run of `freight bench --case followers`, neither follower had caught up 38 s after its return, and the p99 was 191 ms. **Both targets, 30 s and 150 ms, are missed.** The cause was not isolated. Probably
`Apply` uses most of its core when one group carries 30,000/s, which leaves little for the log since the last snapshot.

## The handover for steal time

It was deleted. It moved leadership 70 times in five minutes on 60 machines (an earlier probe). The runs of [scale-out.md](scale-out.md) that suggested a gain, 116 against 93-102 ms, did not alternate, and later runs
with it had 94 to 137 ms. No new runs were made, because replicas on one machine share their steal time.

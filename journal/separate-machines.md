# Format 5 on separate machines

## Questions that one machine cannot answer

1. Does a contract across groups meet 100 ms on a real network? Release 3 had a p99 of 179-214 ms on 12 groups at 30,000/s. Loopback hides the serial
   round trips, and 60 nodes do not fit 32 cores.
2. Do 48 groups meet it while 12 of them lose two nodes each, and what limits their rate?
3. Do 100 million suspended contracts fit 12 groups with 4 GiB per node?
4. Do added groups raise the capacity?

docs/scale-out.md has the hardware and the final figures. The trials used 621 core-hours. Every run had a new cluster ID and empty disks.

## The handover for steal time was deleted without a measurement

The first run on 12 groups had a p99 of 548 ms, where release 3 had 212 ms on the same machines. Two leaders sat on machines that lost 1.8 and 2.0 of their 4 cores.
Commit 7db60d23 had deleted the handover for steal time because no run showed a gain, but none had been made. It is back.

| Build, at 30,000/s | p50 / p99, ms | Attested by all five |
|---|---|---|
| Without the handover | 124 / 548; 99 / 521; 81 / 176 | 97%; 87%; 80% |
| With it | 73 / 135 | 78% |
| With it, while three groups lose two nodes | 73 / 185 | 76% |
| With it, and a `batch_interval` of 6 ms | 84 / 186 | 91% |
| Release 3 | 110 / 212 | 97% |

All but the first run without it and that of release 3 reached the feed with HTTP/2. A longer interval saved 0.8 cores on a leader and gained no latency.

## Why 12 groups miss 100 ms

- At only 3,000/s and 10,000 suspended, the p50 was 56 ms and the p99 113 ms. A log entry took 5.7 ms to commit at 30,000/s, and its fsync 0.9 ms. So the serial rounds and the hosts
  exceed the limit before any load does.
- Every contract involves three groups, and a fifth of them the group of the largest carrier. One slow leader delays a quarter of all contracts until it hands over, which takes 4 to 6 s.
- Each node writes a snapshot about every 15 s to bound its restart. Release 3 wrote none in these runs. Their share of the tail is not known.

The second set of machines was noisier. Its first feed lost 2 to 4 of its 8 cores. With it, this release had a p99 of 28 s, 138 ms and 576 ms, with every answer right.
Release 3 failed all three runs; in the one whose log was read, it had opened connections until the feed had no file descriptor left. With a feed on a quiet machine, three alternating runs at 004821e1 gave
p50 / p99 of 78 / 341, 72 / 232 and 96 / 586 ms, against 90 / 195, 88 / 248 and 80 / 222 ms for release 3. **So this release is not faster there, and its worst seconds are
twice as slow.** Some of those seconds precede a handover, but others coincide with no logged event. The cause is not established.

## 100 million

Four players loaded eight parts of 11 million in about 280 s, and a ninth part had 12 million. Each part passed its own check. A process held all but about 4 GiB of each node's memory, and
`GOMEMLIMIT` was 4 GiB. The trial's proofs went only to the last part, whose segments probably still were in the page cache, so it does not measure cold reads.

## 48 groups, at 2115575b

| Run | p50 / p99, ms | p99 of single seconds before the kill | While 12 groups have three nodes | Longest commit gap |
|---|---|---|---|---|
| 1 | 85 / 349 | 133-225 | 295-522 | 1.1 s |
| 2 | 125 / 1,817 | 174-285 | 787-5,765 | 5.4 s |
| 3 | 95 / 474 | 143-251 | 357-985 | 1.2 s |

The p99 outside the election was not computed, but no second met 100 ms. The commit gap is far above the 0.19 s on 12 groups. A group's two kills were up to 0.15 s apart, and in one
log the second hit the node that had just been elected; whether that explains the gaps is not known.

The script started runs at fixed times, and erased the cluster and the feeds during the check of run 2. That check reported missing balances, commits without a price, and 648 reads that it
could not explain without those prices. The run proves nothing about correctness, and the four runs behind it were lost. Only one wake-up was repeated.

At 200,000/s the sampled leaders' machines used 2.6 of 4 cores, more than half of it in the kernel, and the feeds at most 1.6 of 8. At 305,000/s four players kept their rate, and the fifth fell 8 s behind
from its starts on, so that player's machine is the probable bottleneck. The players began up to 14 s apart. Each had accounts of its own, so the hottest account had a fifth of its standard share.

## Limits at hundreds of groups

These are estimates for 500 groups, in the order in which they would be reached.

1. **The leader of the hottest account** exchanges a frame with every other leader for each entry, and gets all prepares of that account. More groups spread neither.
2. **The tail.** With 2,500 machines, some group always has a slow majority or an election, and a contract involves three groups.
3. **Clients** make up to 500 calls per second and group, so gateways would have to be partitioned by group.
4. **Connections.** Each node holds at least one per group.
5. **Deployment.** One client uploads the executable to each group.
6. **Placement.** 4,096 shards give each group 8 or 9, an imbalance of 12%.

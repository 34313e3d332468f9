# Where the time goes with intents

## Questions that one machine cannot answer

1. Do intents and reads in one pass shorten a contract and a read on a real network as they do in the simulator? Twelve groups answer that first, also in three regions.
2. Do 48 groups meet a p99 of 100 ms at 30,000/s, and which phases remain?
3. At which rate do 48 groups fail once the players share the load, and at which component?

## Method

Shared virtual machines with four cores per node. Traffic passes tunnels that use the machines' cores. `freight bench --cluster` played the standard profile with default settings
except `max_concurrency` 32,768, and no TLS. A script sampled `/proc` and the metrics of every machine each 3 s. Triples are the median machine, the one at 90%, and the last.
Each comparison with bb8b64f4 is on the same machines; different sets of machines differ by up to a quarter. Every trial that reached its check passed it.

## 48 groups of 5 at 30,000/s

Commit 6e59bad9, eight feeds and one player with eight cores each, trials of 20 s. The least round trip of these machines was 3 ms, and their clocks were between -40 and +35 ms.
The later commits change restores, and exclude a successor without a majority.

| p50; p99 in ms | Contract | Read | Start | Attested by all five | The player's steal time, s |
|---|---|---|---|---|---|
| bb8b64f4, one trial, 3 million suspended | 74; 152 | 92; 169 | 27; 69 | 98.2% | 5.5 |
| 6e59bad9, three trials, 6 million suspended | **60, 62, 62; 141, 150, 151** | **112, 103, 114**; 244, 318, 235 | 28, 30, 29; 70-78 | 99.0-99.4% | 1.7-3.0 |
| 6e59bad9, two earlier trials, 3 million | 119, 141; 293, 440 | 117, 110 | 85, 110 | 99.2-99.3% | 74, 73 |
| Required | 45; 100 | 35 | | | |
| Limit | 25 | 12 | 7 | | |

A contract's limit is six round trips of 3 ms, three fsyncs of 0.7 ms and the feed's 5 ms. A read's is four round trips, and a start's two and an fsync.
The host withheld a third of the first player's cores, so I repeated the trials from another player, on the same cluster. That left the first 3 million contracts in it.
The builds did not alternate, and a time limit of my script ended the second trial of bb8b64f4 before its check. Its p99 per 5 s was 150-203 ms.

**The median falls by 13 ms, the p99 does not move, and reads are slower than before.** All three required figures are missed.

| Phase on the home's leader, ms; first trial | p50 | p99 | Mean in the slowest 1% | Mean, by leader |
|---|---|---|---|---|
| Admission | 0.8 | 11 | 8 | 1.1 / 2.6 / 5.4 |
| The proof's entry | 5.4 | 19 | 17 | 5.5 / 9.4 / 12.9 |
| Attestation of the fetch | 1.8 | 10 | 5 | 2.1 / 3.0 / 3.4 |
| Fetch | 8.5 | 27 | 19 | 9.0 / 13.8 / 16.0 |
| The reply's entry | 5.5 | 18 | 17 | 5.7 / 9.2 / 12.7 |
| A further entry for the step, in 27% | 3.0 | 15 | 5 | 0.8 / 1.8 / 3.0 |
| **Attestations** | 5.4 | **42** | **25** | 6.1 / 12.8 / 22.4 |
| Intents, where they outlast the attestations, in 32% | 3.4 | 30 | 2 | 1.8 / 2.6 / 3.2 |
| The decision's entry | 5.6 | 18 | 16 | 5.7 / 9.4 / 12.6 |
| Confirmation | 4.0 | 13 | 10 | 4.2 / 6.6 / 7.0 |
| On the home's leader | 43 | 109 | 127 | 44 / 68 / 79 |
| Client, server and outcome stream, as a difference of percentiles | 17 | 32 | | |

An entry's mean of 6.1 ms is 1.4 of batching, 0.2 to append, 1.1 for the leader's fsync, 2.4 more for the majority, 0.4 in the queue before `Apply`, 0.4 in `Apply` and 0.3 of dispatch.

| Of four cores, medians | Leaders | Leaders of bb8b64f4 | Followers |
|---|---|---|---|
| Computing: the node in user mode, and workers | 0.67 | 0.64 | 0.25 |
| The node's system calls | 0.35 | 0.34 | 0.14 |
| Sending: all else that ran, mostly the tunnels | 1.12 | 1.05 | 0.32 |
| Waiting for the disk | 0.09 | 0.09 | 0.15 |
| Withheld by the host | 0.04 / 0.15 / 0.21 | 0.08 / 0.22 / 0.32 | 0.12 / 0.77 / 2.46 |
| Idle | 1.54 | 1.66 | 2.93 |
| TCP segments per second | 39,200 | 36,500 | 5,300 |
| Mean from the proof's entry to the outcome, ms | 37 / 56 / 65 | 53 / 68 / 77 | |

- **The machines still mostly wait**, now for three entries, the attestations and one confirmation. Intents removed 17 ms on the leader, and add 1.7 ms.
- **The last ones are slow machines.** The slowest leader took 11 ms per entry without steal time. Four of the five slowest had a follower that lost 1.7-2.4 cores, and a commit waits for its attestation.
- **Packets rose by 7%**, although the simulator had predicted 13% fewer frames. The repeated passes of reads may account for that.
- **17 ms lie outside the leader.** The one player's machine sends 94,000 segments/s, and its tunnel takes several cores. With eight players, that difference was 11 ms at 100,000/s.
- **Leadership moved 16-19 times per minute**, always to a faster processor.
- **A read took 2.0 further passes in its owners, and its coordinator repeated 60% of the reads.** The simulator has 0.16 and 6%, and 12 real groups had 0.6 and 15%. A read of the top carrier asks 47 homes,
  and one late query is enough: that home has then decided above the read's timestamp. The simulator repeats 5-8 passes per ten reads with equal clocks and a delay of 20 ms, but that cause is not proven for these machines. No answer was truncated.

## Raising the load

Eight players with `--shard`, each of which served six whole groups, and 9 million suspended contracts in all. One trial of 12 s each. The players' longest delays were 41 and 184 ms, and they lost 32 and 60 s to steal time.

| Offered | Settled | p50; p99, ms | Read, p50 | Attested | Entry on the median leader | Its cores: node, sending, idle |
|---|---|---|---|---|---|---|
| 100,000/s | 98,900/s | **84; 219** | 208 | 98.6% | 11 ms | |
| 300,000/s | 271,000/s | 265; **16,900** | 11,600 | 97.0% | 17 ms | 1.35, 1.25, 1.07 |
| 450,000/s | About 270,000/s, then **under 20,000/s for a minute** | Not finished | | | | |

The first two passed the joint check of balances and reads. The third was ended after 90 s, just as it began to recover, and its rates are eight times those of one player.
At 100,000/s the required figures are 60 and 160 ms; the earlier probe of bb8b64f4 had 110 and 325 on other machines.

**Reads end the scaling, and not the top shipper's reservations as I had expected.** At 300,000/s the players offer 1,500 reads/s. Once those exceed their attempt's timeout, the coordinators and the players repeat them:
the nodes counted 22,000-24,000 attempts per second, and 74,000-85,000 sessions. The leaders of two groups opened 15,000-22,000 sessions per second each, their entries took 100-160 ms instead of 4,
and the other groups waited for them. This continued after the offered load had ended. Whether bb8b64f4 behaves alike is unknown, because its player had a bounded number of readers.

## 12 groups

1 million suspended, 30,000/s, four feeds, one trial each. Cells are p50; p99 in ms.

| Machines | Build | Contract | Read, p50 | Attested |
|---|---|---|---|---|
| First set, one slow leader | bb8b64f4 | 59; 223 | 60 | 99.9% |
| | 85b8aef1, three trials | 49, 50, 50; 226, 221, 280 | 80, 66, 88 | 99.4-100% |
| Second set, clocks from -40 to +12 ms | bb8b64f4 | 78; 249 | 70 | 92.8% |
| | a3db7f7b, with [the fastest clock](reads-and-clock-skew.md) | 60; 141 | 43 | 98.1% |
| Three regions, 12-20 ms apart | bb8b64f4 | 135; 239 | 124 | 100% |
| | f355ae61, with [the new placement](cost-of-a-leader.md) | 110; 212 | 63 | 100% |

In three regions, 110 and 200 ms are required, and the limit is 67. When the leaders' region returned after 10 s, the highest p99 of a second was 291 ms, against the required 500.

## One machine

32 cores, three alternating runs of each build. The options are in the manual's page on performance.

| Case | Build | p50, ms | p99, ms | CPU per contract, µs | Steal time, s |
|---|---|---|---|---|---|
| Two groups, 30,000/s, 3 million suspended | bb8b64f4 | 47, 41, 39 | 453, 81, 69 | 610, 588, 574 | 1.2, 0.9, 0.3 |
| | d49d31be | 45, 39, 38 | 163, 98, 75 | 596, 594, 593 | 2.1, 0.6, 0.7 |
| Three groups, 300/s, a round trip of 10 ms | bb8b64f4 | 111, 110, 110 | 168, 168, 168 | | |
| | d49d31be | 79, 77, 77 | 137, 134, 135 | | |

Without a round trip, intents gain nothing that exceeds the noise. With 10 ms they save three round trips, which meets the required 95 ms and misses the goal of 70.

## What stands in the way, in order

1. **Reads:** repeated passes at 30,000/s, and retries without a limit under overload. I had taken the fix of the clock skew on 12 groups as sufficient for 48, which was wrong.
2. **The slowest follower's attestation** is the largest part of the tail.
3. **Packets and the path to the client**, which this change did not touch.
4. **The confirmation** takes 4 ms, and [the leader's own hash](leader-hash.md) cannot replace it.

Not measured on separate machines: a wake-up of 80,000, the outage of the top carrier's group (4.1% wait in the simulator), and 30 million suspended contracts.
The clusters used 344 core-hours, of which about 55 were lost to the slow player.

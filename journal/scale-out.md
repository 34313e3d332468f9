# Reaching a p99 of 100 ms on 48 groups

## Problem

The first run on 240 virtual machines settled 30,000 contracts/s with a p99 of 125 ms. docs/scale-out.md describes the hardware.
Unless noted, a figure is one run of 8 to 10 s at 30,000/s on the same machines, and latency is from ready to commit. Runs of one
configuration differ by about 5 ms in p99, so only larger differences mean something. The budget did not allow three alternating runs of each.

## Wrong guess: messages between groups dominate

Each leader talks to 47 others, so I expected those frames to be the cost. They are not. At 625 contracts/s per group, a leader's
processes used 1.05 cores among 4 groups and 0.93 among 48; its whole machine went from 1.63 to 1.98. The cost is per log entry.

I built coalescing anyway (commit 684d07f): a token bucket let chunks leave in rounds of 9.4 ms.

| Rate, `batch_interval` | p50 / p99 without, ms | With | Cores of a leader's machine without / with |
|---|---|---|---|
| 30,000/s, 3 ms | 58 / 127 | 67 / 125 | 1.98 / 1.85 |
| 30,000/s, 6 ms, with the handover below | 58 / 98 | 62 / 106 | 1.58 / 1.47 |
| 100,000/s, 3 ms | 110 / 283 | 107 / 239 | 2.44 / 2.34 |
| 100,000/s, 6 ms, with the handover | 74 / 160 | 74 / 136 | 2.19 / 1.92 |

It helps only at a rate that misses 100 ms either way, and hurts at the rate that matters, so commit 626740b removes it. It is the first thing
to restore for more groups or a looser limit. Holding back only chunks off the proof-to-commit path was not built: the reservation is on that
path for early proofs, which leaves the commit messages, a quarter of the total.

## What set the tail: leaders with steal time

Latency by home group showed p99 of 79 ms for the best group, 94 for the median and 122 to 148 for the worst six. Four of those six had a leader
whose machine lost 0.5 to 0.76 cores to steal time. A follower with the same loss did little harm.

So a leader now hands over to a peer with much less steal time. I chose steal time over the lateness of timers because a leader is always
busier than its followers, which would move leadership in circles. The comparison is relative, so I expected replicas on one machine never to hand over; [slow-leader](slow-leader.md) shows that they can.

| `batch_interval` | p99 without, ms | With |
|---|---|---|
| 3 ms (the builds also differ in other commits) | 120 | 101 |
| 6 ms | 116 | 93-102 |

A threshold of 10% caused 21 handovers in a minute and 18% caused 5, with a p99 from proof to commit of 92 and 96 ms (the second with a 4 ms interval).
I took 15% without measuring it first. Six later runs with it gave 94, 96, 102, 104, 104 and 137 ms. They include other commits and were taken later,
so I cannot say whether the threshold or the hosts' load made them worse. The second series, below, uses 10%.

## The handover exposed early deadlines

Two of the first three full runs with 15% failed the check: four contracts aborted 4 to 24 ms before their deadline. Each spanned a handover to a node
whose clock was about 55 ms ahead, and a leader wrote its own clock if that was within 0.5 s of the others. Any change of leader could do this.

A new leader now stays behind its clock by the distance that it finds to the log, up to 100 ms. Catching up at 1% would again end deadlines
early, by 1% of their length, so the distance decays at 100 ppm. It includes one commit latency per change of leader, so many changes in quick
succession can exhaust the 100 ms. The three runs after the fix passed. Their steady phase was 30 s instead of 36 s, to fit the budget.

## Smaller changes

| Change | Effect | Kept |
|---|---|---|
| The commit index travels with the next append if one is due | 4,663 to 4,500 µs per contract, 7% less for whole machines; p99 101 to 96 ms | yes |
| The loop writes to up to 64 peers itself, instead of 8 | p99 127 to 120 ms, and 102 to 98 ms; same CPU | yes |
| Up to 256 MiB of uploads in flight, instead of four | Start-up and deployment took 9 s instead of 20 s | yes |
| `attestation_wait` of 2 ms instead of 30, before the handover | p99 127 to 110 ms | no: it weakens the detection of dissent |
| Pacing the followers' replays at 16 ms, with a wait of 5 ms | 2% less CPU; p99 96 to 107 ms | no |
| One client call per 8 ms and group | p99 98 to 101 ms | no |
| A pause of 4 ms between outcome batches | p99 98 to 93 ms, within the noise | no |
| `GOMAXPROCS=2`, with four players | p99 127 to 143 ms | no |

## Batch interval

| `batch_interval` | p50 / p99, ms | µs per contract |
|---|---|---|
| 2 ms | 48 / 97 | 5,105 |
| 3 ms | 54 / 96 | 4,500 |
| 6 ms | 58 / 98 | 3,575 |

A shorter interval lowers the median, and the extra load gives the gain back in the tail. Before the handover, 1 ms gave a p99 of 144 ms against 127
for 3 ms. The default of 6 ms is right here too.

## Second series: a cheaper leader did not lower the p99

Between commits 5646298 and 0631f2c, Apply and the leader's loop got cheaper, the steal threshold went from 15% to 10%, and the cluster registry and
the metrics were added. I expected a p99 just below 100 ms. It rose. Each column covers three runs with failures, and docs/scale-out.md has the new ones singly.

| | 5646298 | 0631f2c | 0631f2c, `batch_interval` 4 ms |
|---|---|---|---|
| p99 outside the election, ms | 103.5, 96.4, 104.0 | 106.3, 112.6, 112.7 | 114.4, 99.0, 108.5 |
| p50, ms | 56-61 | 56-57 | 52-53 |
| p99 before the kill | 93-105 | 101-108 | 91-118 |
| p99 with three nodes | 95-111 | 107-121 | 103-116 |
| p99 after the restart | 101-103 | 109-126 | 103-118 |
| p99 in the election | 1,167-1,302 | 1,142-1,189 | 1,137-1,329 |
| µs per contract | 3,404-3,523 | 3,613-3,690 | 4,287-4,387 |
| Cores of a leader / a follower | 0.8 / 0.34 | 0.87 / 0.35 | 0.94 / 0.43 |
| Mean steal time of a node's machine, cores | not kept | 0.05-0.08 | 0.10 |

The two commits ran on different machines, hours apart, so this does not show that the code got slower, nor what 10% gains. The method differs too:

- The 3 million were loaded once instead of for each run, which shortened a run from 110 s to 43 s. History and memory therefore grow from run to run.
- The player generated its traces instead of parsing files, and held all their indexes. Its machine used 4.7 to 5.5 of its 8 cores, against 4.3.
- The 4 ms runs followed the default ones, after a restart of all nodes and a warm-up of 6 s without faults (p50 55 ms, p99 168 ms). They did not
  alternate with them, and steal time rose meanwhile, which the higher load may have caused.

The savings per contract could hardly show: at 625 contracts/s per group the cost is per log entry. 60,000/s cost only 13% more CPU than 30,000/s.
The default interval stays, since 4 ms costs 18% more CPU and the ranges of the p99 overlap.

### The p99 alternates with a period of 2 s

The p99 of consecutive seconds read 92, 112, 87, 102, 91, 132, 88, 114, in all groups alike. My first guess was garbage collection, which a node paces at 2 s,
and my second the player's collector. But the phase stayed the same for 300 s and through the restart of all nodes. The feed's machine, before its first
quote request, used 0.10 to 0.25 s of CPU time in those seconds and at most 0.03 s in the others. Among 12 machines it used at most 0.04 s in any second. So the load belongs to the
test network and grows with its size; probably the tunnels probe all peers at once. The earlier series seems to have had a weaker form of it (90, 98, 90, 95, 86, 91, 84, 93).

In the default runs 0.5 to 1.2% of the contracts exceeded 100 ms in the quiet seconds, and 2.6 to 3.8% in the others. That suggests a p99 near or
below 100 ms without this load. It is no measurement of one, so the result stands as a miss.

### A restarted node attracted leadership

A node reported a steal time of 0 until its first measurement, 4 s after its start. Six offers in the six runs went to a node that had restarted
0.7 to 2.4 s earlier. In three runs such a group was the slowest after the restart, with 15 to 30% of its contracts above 100 ms. The two seconds after
the restart hold 6 to 25% of all slow contracts, so this is not the main cause. A node without a measurement now reports 100%.

### A false zero moved leadership

A handover loses the replies of requests that are not idempotent, so a node at first reported a steal time of 0 while such an endpoint was configured.
Each node applied that at its own next sample, up to a second apart. When a reload changed `idempotent` on a host with steal time, the leader saw its own value
against its peers' zeros and handed over. One contract of an end-to-end test ended with an unknown outcome.

With 30% added to every sample the test passed 8 times of 8, because the nodes start together and sample in phase. With the phases spread over 400 ms it failed 16 times of 24,
6 of them with that outcome and the others with repeated idempotent requests. Nodes now report what they measure, and the leader makes no offer within 5 s of a claimed request.
The same 24 runs then passed.

### The registry and the metrics

In CPU profiles of one group's five nodes, 4 s each, the registry had at most one sample per node, under 2% of a follower. By its code it makes five requests per node and
second, one of them to a random node of another group, and an idle connection lasts a minute. That should be about 100 of a follower's 200 sockets; they were not counted by
purpose. No scraper ran. All 240 nodes were healthy 1.6 s after their start, and the deployment had finished after 8 s.

### Two groups do not carry 30,000/s on these machines

One rehearsal ran 30,000/s on two groups, with 300,000 suspended. The p99 was 671 ms before the kill, and 11.9 s while one group had three nodes: the backlog
took 18 s to drain. Every answer was right. The leaders' machines used 2.3 of their 4 cores.

# Pacing mass wake-ups, bursts of timers and fetch backlogs

[One scheduler](one-scheduler.md) has replaced this budget.

## Problem

One arrival that wakes 80,000 contracts must settle them in 5 s while 30,000 other contracts/s keep a p99 of 250 ms.

## Options

One run each on one machine.

| Budget per entry | Groups | All settled | p99 of the others |
|---|---|---|---|
| 2,048 minus the transactions that wait for a step or verdict, at most 512 | 3 | 2.9 s | 379 ms |
| The same, on a machine that was also compiling | 3 | 14.3 s | 7,580 ms |
| Grows by 8 while entries commit within 8 ms of the fastest, else shrinks by an eighth | 4 | 2.4 s | 266 ms |
| **Grows by 2, within 4 ms** | 4 | 2.5 s | 133 ms |

A window on work in flight bounds the queue but not its delay, and a group that falls behind gets slower, because its working set leaves the cache.
The commit delay shows that at once. The rows differ in group count, so only the last two compare directly.

## Timers and fetches

I first added one timer per command to the budget, so that timers would keep up with any sustained load. That is about 400 per entry at full load, and a burst of
80,000 deadlines pushed the others' p99 to 1.8 s. It became one per eight commands, and later one per 16.

Fetches were first served in order, with retries taking every second slot. When a slow feed recovered, its backlog of 80,000 started at the full concurrency and
new contracts waited for 2 s behind it. A request that finds no slot now joins the retries, and that queue uses the same budget.
With that, contracts that became ready after the recovery had a p99 of 194 and 115 ms in its first two seconds, against 1,096 and 522 ms, and reads 199 against 804 ms.
The smaller timer budget brought the others' p99 in a burst of deadlines to 104 ms.

## A lower minimum, and one that rises

With the budget at its minimum of 32, a burst of deadlines still gave the others 102-105 ms, and a recovered feed 103-143 ms for up to three seconds. When a leader died in a
wake-up, contracts in the other groups had 422-443 ms. The minimum for timers and fetches is now 16, their delay target 2 ms, and a wake-up skips three of four entries
while commits are 15 ms late. Entries are sealed at 192 KiB instead of 512, so that a recovering group sends smaller chunks.

Working out those numbers showed a defect. A busy group never meets the delay target, so it stays at the minimum, and a load in which most transactions end by a timer would
have fallen behind for good. The minimum now rises once a backlog has lasted 4 s.

Two runs afterwards: 75-80 ms in a burst of deadlines, which takes 3.1 s instead of 1.7, and 329-346 ms when a leader dies in a wake-up. The rising minimum made a feed's
recovery worse in one of them, with 250 ms for two seconds, so it now stops at 32 for fetches.

## A leader dies in a wake-up

I had blamed the machine's CPU for the 329-346 ms. Samples every 200 ms showed it at 75-80%, and the healthy leaders with commit delays of 50 ms. During the election they had
spare capacity, because most of their transactions waited for the dead group. So they woke contracts at the highest budget, and those then joined the burst after the election.

A leader now notices that a peer has not acknowledged a chunk for 200 ms. From then until 2 s after the peer's return, its wake-ups run as in an overload. If the peer stays away,
they return to normal after 2 s. The budget is shared, so bursts of timers and backlogs of fetches also stay near its minimum meanwhile. That was not measured.

On 18 cores of a busy machine, three groups at 15,000/s, 50,000 woken, in rotation. The figure is the p99 of the others in groups without a fault.

| Variant | p99, ms | All settled, s |
|---|---|---|
| Before | 532, 1,029, 956 | 4.0, 5.5, 5.9 |
| Slower wake-ups during the interruption only (separate runs) | 631, 203, 573 | 5.7, 4.2, 5.1 |
| **Also for 2 s afterwards** | 257, 289, 253 | 5.1, 5.7, 5.5 |
| That, and the peer's chunks limited to two to four times their usual rate | 256, 532, 1,701 | 6.6, 9.7, 10.4 |

The limit on chunks kept a backlog alive for seconds, and was dropped. The machine's other load varied, so I repeated the chosen variant on an idle 32-core machine, with three groups at
30,000/s and 80,000 woken, alternately:

| | p99, ms | All settled, s | Without a fault: all settled, s |
|---|---|---|---|
| Before | 204, 202, 223 | 4.6, 4.6, 4.6 | 4.7, 4.3, 4.0 |
| After | 169, 160, 136 | 6.0, 6.2, 5.9 | 3.9, 4.4, 4.3 |

The woken contracts pay 1.4 s for it, and only when a leader dies.

On four groups the chosen variant gave 210, 268 and 219 ms.

## A failing feed recovers

The seconds with the worst p99 came after the minimum for fetches had risen to 32. Fetches now get three quarters of the budget, so at least 12, and the minimum rises only after 20 s.
Four groups at 30,000/s, with a feed that fails for 3 s, alternately. The first and third pairs lost more CPU time to the host.

| | p99 of the five seconds after the recovery, ms | Longest wait of an affected contract |
|---|---|---|
| Before | 103 210 155 134 87; 82 96 86 89 69; 159 166 183 215 148 | 8.2, 8.1, 8.5 s |
| After | 107 89 87 98 85; 106 78 77 74 79; 98 84 90 81 104 | 13.4, 12.3, 13.1 s |

Contracts that the outage did not touch come first, at the price of 5 s for those that it did.

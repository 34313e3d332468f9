# Moving work off slow machines

## Problem

On 48 groups at 30,000/s, the slowest 1% of the contracts met a slow leader. The handover for steal time needed 4 to 6 s however slow the leader was, and still moved leadership 215 times
in 3.5 minutes. That run's samples of 5 s show how a leader's steal time delays each entry:

| Steal time, % | 0-2 | 5-10 | 10-20 | 20-30 | 30-45 | 45-60 | Above |
|---|---|---|---|---|---|---|---|
| From proposal to `Apply`, median in ms | 3.7 | 5.0 | 6.2 | 7.4 | 9.3 | 12.4 | 21 |
| Samples | 362 | 216 | 128 | 37 | 17 | 8 | 1 |

The added delay is about 10 ms × s / (1 − s). It lasts: after a sample above 50%, three quarters of the next ones were too.

## Signal

I expected the lateness of timers to replace steal time. A probe on 60 machines refuted that: a sleep of 10 ms was 0.17 ms late on average without steal time, 0.4 ms at 0.6 to 1 withheld cores, and 1.9 ms only
above 1.6. Fifteen nodes on one overloaded machine had 0.5 to 0.8 ms, and up to 3.6 times each other's. So both signals remain, each converted to a delay per entry. Timers reveal quotas, stopped processes
and busy neighbors.

| Rejected signal | Why |
|---|---|
| The leader's commit delay | Followers have no comparable value, and slow followers raise it too. |
| The share of time in `Apply`, for slower processors | `Apply` is 8% of a leader's work on those machines. **A slower processor is noticed only once it makes timers late.** |
| The mean duration of log writes | It follows steal time closely, from 0.5 to 4.7 ms, but also the file system's commits ([slow-leader.md](slow-leader.md)). |

## Rule

Every 200 ms, the leader adds up the gain per entry that the best peer offers, less 1 ms, and hands over at 35 ms. In the simulator that takes 0.8 s at 55% steal time, and 0.8 to 2.7 s for a process that is
stopped half of the time. By calculation it takes 5 s at 25%. What failed on the way:

- A saturated leader delays its own timers. Leadership then changed up to 11 times in 100 s, although a leader remembered its delay if that had begun with its term. It now remembers each delay that steal time does not explain.
- An independent test saw an offer to a peer with a disk of 26 ms. A slower disk now counts against the gain.
- A handover cancels the download of a snapshot, and sending one delays the timers. A leader neither measures them nor offers meanwhile. The second part is inferred from two offers that followed an installation at once.
- The rule for disks handed over by chance for 9 of 40 seeds of its own test. It now compares four of the peer's writes instead of two, and did so for none of 30.

## The cost of a handover

The election takes about 12 ms at a round trip of 2 ms. On 48 groups, the contracts that a new leader admitted in its first 100 ms took 74 instead of 64 ms, so its workers and connections are
hardly cold. The other leaders have already connected to it. I therefore built no warm-up. Clients arrived late, because a refusal without the new leader's slot sent them from node to node with growing pauses.
Nodes now delay such calls until the leader is known, for up to 150 ms.

## Slow followers

| Change, in the simulator | Median latency before | After | Without the slow follower |
|---|---|---|---|
| A follower replays a committed entry before its own fsync, which takes 15 ms | 55 ms | 34 ms | 32 ms |
| The followers with the least lag attest fetches, while one needs 6 ms per task | 44 ms | 39 ms | |

Neither skips a replica. Replaying before the commit would hide more, but breaks promise 6. A follower that is slow in everything still delays each commit by its lag.

## Measurements

Twelve groups on separate, rather quiet machines, in three alternating runs, before and after all these changes:

| | p50, ms | p99, ms | Handovers | Attested by all five |
|---|---|---|---|---|
| Before | 49, 51, 55 | 117, 95, 98 | 11, 12, 11 | 99.1-99.7% |
| After | 51, 54, 50 | 92, 94, 95 | 4, 5, 2 | 99.5-99.9% |

On one machine, two groups ran at 1,300/s with `--round-trip 2ms`. The second build also has other changes of the commit path, so compare each figure with the first column's. A third pair of runs had 32 and 228 s of steal time, and is omitted.

| Build | p50 without a fault | A leader is stopped half of the time, for 6 s of every 7: p99, contracts above 100 ms | A forced handover: p50 and p90 of the worst 20 ms |
|---|---|---|---|
| Before | 52, 48 | 153 and 4,721; 139 and 2,762 | 92 and 103; 80 and 104 |
| After | 41, 40 | 118 and 787; 109 and 619 | 67 and 85; 67 and 77 |

So a handover adds about 27 instead of 36 ms to the contracts that meet it. **It is not free:** the election, the new leader's first entry and the repeated fetches remain.

## The commit gap after a leader's death

The gaps of 1.1 to 5.4 s on 48 groups ([separate-machines.md](separate-machines.md)) were the longest of 12 failovers each, and that of 0.4 s came from one run. There are three causes:

1. A second kill during the election cost a timeout. That [was fixed](fast-failover.md) after those runs.
2. If the dead leader's last entries have ended a fetch, by a deadline or a cancellation, its successor must pause all outputs until the lease ends. In 24 failovers of real processes at that rate per group,
   one gap was 0.83 s, with such a pause in the log, and the others 53 to 115 ms. The build before these changes had one of 0.77 s. So about 40% of the runs with 12 failovers have such a gap, in both releases. It is the price of promise 4.
3. A follower with a longer log [reloaded its state](follower-reloads-after-failover.md), which stops a group that has lost two other nodes. That fits a gap of 5.4 s, but **is not proven**: the run's logs are gone, and
   none of the 48 local failovers had a reload.

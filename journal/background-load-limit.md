# Background work yields by latency

## Problem

One arrival that woke 80,000 contracts raised the others' p99 to 0.6-2.1 s on 48 groups, and to 868 ms on one machine. After a partition of 15 s, unaffected contracts waited 1.6 s.
A temporary patch logged each leader's rates, active items and queues several times per second. It showed these causes:

| Where ordinary work waited | Cause |
|---|---|
| For a slot of the endpoint, on many small groups | Background work could fill a third of the window, 1,365 items, which is a group's whole share of the burst. A fetch left the window when it missed one of the group's 85 slots, and queued behind 1,600 others. |
| For `Apply`, on few large groups | Ordinary work alone filled that third, so background work always ran at its least rate: 8,192/s, growing every 3 s. That exceeded the spare capacity. Any allowance also bought a whole turn of 32 waiters, and timers had up to 12,000/s without a grant. |
| In a window that grew | The window followed the round trip of statuses, which wait for `Apply` at both ends. It reached 6,500 instead of 4,096. |
| In the client | [One refusal set the window of all proofs to 4.](first-refusal-stops-messages.md) |
| Behind the answers that a partition had queued | They had 16 of 23 shares of the window, and a path around it. |

## Rule

The load counts the active items, the requests that wait for an endpoint, and the unacknowledged messages of the longest stream. A queue that is older than 1 s does not count, so a dead peer or a saturated endpoint
stops no other work. Background work begins while the load is below the group's rate of items times a latency: 1.5 times the usual one, or three log rounds plus 10 ms. That limit is about 150 on a group with
625 contracts/s, and 2,200 with 15,000. It grows once a backlog has lasted 3 s, up to 60% of the window. A backlog of chunks is limited only by those 60%.

Without spare capacity, a class gets one load limit per second, which grows with the square of its wait. Without clients, or after 2 s of their overload, it gets the former 8,192/s.

Rejected by argument: a priority for each transaction. Streams and the log are ordered, so it would have helped only at endpoints. A controller of the rate adds an integrator to a queue that already is one.

## What each change gains

| Change | Measurement | Without | With |
|---|---|---|---|
| The load limit, with whole turns and requests that keep their turn for 1 s | Four local groups at 2,500/s, 85 slots each, a feed of 45 ms, 6,665 woken; one run each. Others' p99; duration | 1,326 ms; 1.4 s | 289 ms; 1.8 s |
| The same | `TestWakeUpKeepsTheQueueOfAnEndpointShort`, longest latency in three seeds | 4.4-4.6 s | 0.85-0.92 s |
| The least round trip of 10-20 s for the window | Active items in a saturated group. The latency was not measured by itself. | 5,000-6,700 | 4,100-4,300 |
| Pacing a backlog of chunks, with the load limit | `TestBacklogOfAReturningGroupDelaysNoLocalTransaction`, refused starts | 11-13% in three seeds | None in seven of eight seeds, 10% in one |
| Keeping it paced through a brief overload | That seed | 10% | 1.5% |
| Four timers of a backlog per entry without a grant | `TestBurstOfSleepsDelaysNoOtherTransaction`, three seeds | 348-486 ms | 179-191 ms |
| The steps of an entry that wakes over 1,024 are a backlog | `TestCommitWithManyPublicationsDelaysNoOtherTransaction`, two seeds | 872 ms, and a timeout | 165-170 ms |
| Counting the checks of children in the rate | Not measured by itself | | |

The simulated latencies in this table include the outcome stream, which the tests now omit.

Two groups at 30,000/s on 32 cores, with a capacity of 48,300/s assumed. Every run passed the check.

| Case | Before | After |
|---|---|---|
| 48,000 woken among 600,000, three alternating runs: others' p99; duration | 1,121, 625, 173 ms; 2.3, 2.1, 1.9 s | 120, 122, 129 ms; 2.4, 2.2, 2.4 s |
| `wake`, 300,000 suspended; steal time 30, 47, 3 s | | **316**, 126, **152** ms; **6.4, 4.7, 4.2 s** |
| `sleeps`, the same clusters | | 113, 147, 102 ms |
| `child-starts`, the same clusters | | 142, 118, 112 ms; 8.2, 6.7, 6.2 s |
| `publications`, the same clusters, before the rule for an entry that wakes over 1,024 | | **296, 337, 301 ms** |
| Partition of 9 s, 600,000 suspended: unaffected p99; recovery | 1,537, 1,380, 980 ms; 17.5, 18.4, 22.1 s | |
| Partition of 15 s, 1 million; steal time 42, 6, 2 s. The limit of the recovery is 34.5 s. | | **1,912, 421**, 206 ms; **none**, 28.9, 24.5 s |

On 12 groups of separate machines with 20,000 woken, the others' p99 fell from 508, 521 and 923 ms to 166, 305 and 138 ms, against 112-178 ms without a burst. The burst took 0.50-1.15 s instead of 0.63-1.10 s.
Those builds differ in other changes too. Two thousand parents with 1,000 children each stopped unrelated commits for at most 0.3 s.

A last series on the final build met a host with 141-997 s of steal time per run. The partition did not recover, and unaffected contracts waited 25 s (595 s of steal time). Five other runs reached their timeout of 130 s
without a result. `publications`, `lock-grants`, `deadlines`, `feed-outage`, `restart`, `overload` and `followers` are therefore not measured at full size on that build.

## What failed

- **A backlog of chunks under the latency limit.** The unaffected p99 was 134 and 157 ms in two of three runs, but the streams stayed long, both groups blocked their completions, and no run recovered.
  [backlogs-outside-streams.md](backlogs-outside-streams.md) had found the same with weights.
- **A baseline that ignored only the samples in which the limit had refused a slot.** With a full window, no flow is offered one, so the baseline followed the burst.
- **A least rate that grew in windows per second.** It overran an endpoint with 180 requests/s after 2 s. It now grows in load limits.
- **The low least rate during an overload.** An independent review, by a model, noted that it helps no client there. In a model at a quarter of the size, in which `Apply` slept, a wake-up during an overload took 7.9 s instead of 5.6 s.
  The former rate was then restored; that case was not repeated.
- **One timer per entry without a grant** gave 125-143 ms instead of 135-146 ms, and was dropped.
- **Keeping the reservations for an unreachable group out of its stream** was not built, because a cancellation would wait for the blocked step.

## What remains

- **A wake-up of 80,000 on one machine takes over 4 s, not 3 s.** A group settles 25,000-27,000 contracts/s at this latency, of which 15,000 are ordinary. Only a cheaper `Apply` gives both limits.
- **A partition meets 250 ms only on a quiet host.** While both groups drain, the machine is saturated, and the healthy group has about 3,200 active items. With much steal time it has no spare capacity,
  and the least rate grows until it displaces clients (`TestKnownIssueBacklogDisplacesTheClientsOfABusyGroup`). A backlog of chunks is also recognized only after one window of messages.

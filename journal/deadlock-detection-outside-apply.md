# Deadlock detection outside Apply

## Problem

`Apply` found deadlocks with probes that followed one path of waits. Each counterexample had added a mechanism:
[walks](long-deadlock-cycles.md), [depth estimates](shared-holders-hide-deadlock.md), [preferred holders](deadlock-probe-cost.md) and a
[second pass](deadlock-victims.md). Every waiter paid with a timer and log entries, also without a cycle. Three defects remained. A long cycle timed out before a probe had
made two laps, [every queued writer failed](deadlock-behind-queued-writers.md), and [a transaction without locks](deadlock-victims-without-locks.md) could be the victim.

## Decision

Leaders collect the graph, confirm its cycles and log only the victims. The package comment of `internal/replica/deadlock` has the rule.
Its one edge, from a waiter to every other holder, needs no case for modes or queues. The rejected options were assessed, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who detects | Any leader whose queues have changed. It defers to a lower one that reaches every group. | Reports to the lowest reachable group, which may not reach the homes of the cycle. |
| Rank | The stored timeout time | The remaining duration. Two detectors measure it at different moments, so with nearly equal timeouts they would fail both transactions. |
| Waits that count for the rank | Those on cycles | All, as before. A grant outside the cycle then changes the victim between two detectors. |
| Confirmation | Homes, then owners | Both in parallel. That confirms a grant whose branch was cancelled and whose release is in flight (`TestEndedRequestClosesNoCycle`). |
| Start of a round | Within 20 ms of a change | Only for waits older than 100 ms. Probes had detected deadlocks with shorter timeouts. |
| Several victims | Bisection for the step at which components merge | One search per victim, which is quadratic for the upgrades of one lock. |

## Measurements

The machine was overloaded (load average 100 to 160 on 32 cores). Each time is from three runs with 240,000 waiters and as many holds.

| Case | Result |
|---|---|
| Scan with encoding and decoding, which run on the state stage | 0.94 to 1.18 s and 11.7 MB in 118 pages. The median page took 7 to 9 ms, the slowest 111 ms. The next round follows after at least 4.8 s. |
| A whole round for 240,000 upgrades of one lock, in one process | 3.2 to 3.6 s |
| `BenchmarkLargeGraphs`, a chain | 0.3 to 0.5 s, 69 MB allocated |
| The same for one cycle, for pairs and for upgrades | 2.0 to 4.0 s, 314 to 629 MB allocated |
| Log bytes per waiter and second in a chain of 500 | 0. The test had allowed probes 5,000. |

## Wrong guess

Higher leaders ran up to 12 rounds per second in a test, and a longer deferral was tried. It did not stop them. The total stayed at the rate of one detector, so it was undone.

## Limits

- A round scans all queues. Beside 240,000 waiters, a new deadlock therefore waits for seconds.
- A group that stops replying delays one round of each detector by 1 s. One that replies slowly delays every round.
- A cycle that a cancellation breaks after its confirmation still has its victim.

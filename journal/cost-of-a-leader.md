# One cost for placing a leader

## The problem

In an earlier probe on three regions, 12 groups handed over 47 times in 100 s, 22 times to another region. When the leaders' region returned after an outage, the p99 was 1.0 to 1.9 s for 7 s.

[The policy](moving-leadership.md) had two rules that did not know of each other. One left a slow processor for any peer that gained 1 ms, and ignored round trips below 500 ms. The other returned to the
`leader_zone` as soon as a node there was not slower. Raft also offers the leadership to any follower with the whole log and less than 16 MiB to apply, which can be seconds of work.

## The decision

A handover has one gain: the sum of the differences in processor, disk and distance, as delays per entry. It must exceed 1 ms whatever its cause.

- **Each term counts in favor only beyond its noise, and against in full.** A handover and its reversal therefore lose at least 2 ms together, which a test checks on random costs. That is the hysteresis.
- **The distance is the round trip to the majority plus that to the `leader_zone`.** A contract has four entries, and four exchanges with that zone: the client, the feed, its own intents, and those of other homes.
  It is the least round trip of 10 s, because a saturated node answers statuses several milliseconds late and would look distant.
- **A node outside the zone costs 3 ms more,** so the zone also wins where the round trips are too short to measure.
- **The cause sets only the reaction time.** A processor's gain is summed over time, as before. A disk needs 2 s and a distance 5 s.
- **A successor must have kept up with `Apply` for a second.** It keeps up if it has applied what the leader had one tick before the status that it echoes.

| Not built | Why not |
|---|---|
| One sum over time for all terms | A disk's gain is hundreds of milliseconds, so a single stall would hand over. Peers on one machine report the same stall up to a second later. |
| A lag in entries, such as the 256 of readiness | That is 0.75 s of a busy group, and minutes of a quiet one with expensive entries. |
| Never leaving the `leader_zone` | At 80% steal time an entry takes 40 ms more, and another region only 15. |
| Returning the groups one after another | Each contract involves three groups, so as many contracts would meet a handover, over a longer time. |

## Results

These come from the simulator, for one group with the regions of that probe: two, two and one node, 12 ms between the first two and 20 ms to the third. Cells have three seeds.

| Schedule | Before | After |
|---|---|---|
| 600 s of changing steal time with a median of 7%: handovers | 26, 14, 8 | 11, 6, 5 |
| Of those, out of the `leader_zone` | 12, 5, 3 | 0, 0, 0 |
| Seconds outside of it | 133, 45, 18 | 0, 0, 0 |
| The region returns with 20 s of log, which it applies at 1.7 times the rate of the load: time from its election until it serves | 11 s with 1,482 entries to apply; twice it did not serve within a minute | 14 ms, three times |

The first three rows are the gain of the cost, and the last is that of the rule for the lag: without only that rule, the successor served after 9.6 s. The remaining handovers are between the two nodes of the zone.

An independent test on real processes found that a node without a link to the `leader_zone` looked nearest, because its distance lacked that round trip. It took the leadership and kept it.
Distances are now compared only if both have that term or both lack it, and the missing link costs another 3 ms.

I had written a test helper that stepped down until a given region led. A step-down chooses the longest log, so the distant region never did. That choice is unchanged: a leader that stops or fails
does not consult the cost, and its successor corrects the placement 5 s later.

On 12 real groups in those regions, each build ran once on the same machines. The second also has the intents and the reads in one pass, so the latencies do not show the placement by itself.

| Build | Proof to commit, p50/p99 in ms | Read, p50 | Transfers of leadership |
|---|---|---|---|
| Format 6 | 135/239 | 124 | 13 |
| f355ae61 | 110/212 | 63 | 9, of which 6 went to the zone at the start |

With f355ae61, the loss of the leaders' region for 10 s raised the p99 to 1.2 s for 2 s, and then left it at about 340 ms. During the return it was at most 291 ms, with 12 transfers.

## What remains

An independent test on real processes, with round trips of 10 ms and one node in the zone, found two weaknesses. Each is one run.

- **A throttled leader can stay in the zone.** One that ran for 10 of every 50 ms led for all 40 s, and a commit with a read took up to 491 instead of 130 ms. The earlier policy left after 3.6 s.
  Its timers were only 2 to 6 ms late, which is below the distance. The measuring tick also has a period of 50 ms, so the two lock in phase. `TestKnownIssueThrottledLeaderStaysInItsZone` shows that. With a period of 40 ms its leader hands over, so a varying tick should fix it.
- **There is no backoff.** A node of the zone that paused for 2 s of every 10 got the leadership back after each pause, so each cost 1.3 s. The earlier policy had no backoff either, but was not run.

The stall of 3.6 s after one handover on 48 groups has not recurred in the simulator, and remains unexplained. Each handover now logs its reason.

## On real processes

One group had one node in the `leader_zone`, a round trip of 10 ms between all nodes, and a light load. Each schedule ran once, and no read or commit was wrong.

| Schedule | Result |
|---|---|
| All nodes restart; the zone's node returns with an empty disk; its partition heals | It leads after 6.2 to 6.7 s. |
| It reaches only the leader | That leader handed over to a node that was cut off from the zone, which counted its distance to the zone as zero. |
| It runs for 10 of every 50 ms | It led for all 40 s, and the slowest commit with a read took 491 ms instead of about 130. The earlier policy left it after 3.6 s. Without the round trip it left after 9 s. |
| It pauses for 2 of every 10 s | It led again before each pause, so each stopped the group for up to 1.3 s. |

The fix for the second row made leadership circle in that schedule, with 1 s without a leader in every 12. The leader offered it to the zone's node, which reached no majority, and its successor handed back to the only node with a link to the zone.
A peer without a round trip to a majority is now no candidate, and the leader stayed for the whole partition.

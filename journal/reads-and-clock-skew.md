# Reads and clock skew

## Problem

On 12 groups of real machines at 30,000/s, [one pass](reads-in-one-pass.md) raised the median read from 60 ms to 66-88 ms. An entry took 6 ms and a confirmation 3.6 ms, so about 25 ms were expected.
The simulator had shown a gain, but its load had equal clocks. Neither the offsets of those machines nor their passes were recorded, so there were two hypotheses.

1. **Skew.** Commits carry the time of the fastest leader into every logged clock. A coordinator's own time is below that, so each owner chooses its own timestamp, a home's commits raise it, and the coordinator repeats the read.
2. **Backlog.** A slow owner gets answers that exceed 8 KiB, and waits for its log.

## Measurements

`go test ./internal/testing/simulator/schedules -run '^$' -bench StandardReads -benchtime 1x -load.groups 12 -load.rate 2500 -load.duration D -load.clock-skew S`, one run each with seed 1. A read has 2.6 sessions.
`D` is 1500ms (448 reads) for the two bold rows, and otherwise 300ms (99 reads, of which 12 are the first of their coordinator).

| Offsets of the clocks | Build | p50, ms | p90, ms | Further passes per read | Repeated by the coordinator |
|---|---|---|---|---|---|
| None | Both | 19.5 | 24.6 | 0.14 | 4% |
| Up to 5 ms | Own time | 27.7 | 46.7 | 1.69 | 57% |
| Up to 5 ms | Fastest time | 19.8 | 27.9 | 0.29 | 11% |
| **Up to 30 ms** | Own time | 36.2 | 48.3 | 2.94 | 74% |
| **Up to 30 ms** | Fastest time | 19.5 | 26.6 | 0.16 | 6% |
| Up to 30 ms, and the top carrier's leader is paused for 60% of the time | Fastest time | 23.4 | 44.4 | 0.70 | 27% |

Skew nearly doubles the median, and 5 ms suffice for half of that. The second hypothesis was not reproduced: no answer was truncated in any run, also with `-load.paused-share 0.6`. The limit is unchanged.

A later run on 12 real groups found offsets between -40 and +12 ms. On the same machines, two phases took 70 ms at the median and 131 ms at p90, and one pass with the fastest time took 43 and 93 ms.
`reprise_read_events_total` counted 6,539 reads, 970 repetitions by a coordinator, 17,647 sessions, 3,900 further passes, 348 replaced views and no truncated answer.

That is still 0.6 further passes per read, like the simulator with a paused leader. A lead of 12 ms instead of 4 (and a bound of 18 instead of 10) did not lower it there: with `D` = 600ms it went from 0.66 to 0.73,
and without that leader's pauses from 0.24 to 0.23. The probable cause is that later reads raise a home's clock before a delayed request reaches it, which no common lead prevents.

## Design

Each frame of a stream has its leader's time. A leader keeps the highest offset of the last 10 to 20 s, and puts the resulting time in its replies. A coordinator begins its reads from that time.

- A larger constant lead does not help. Each read raises the clocks by that lead, so the next one is no further ahead.
- The logged clock is no estimate of the time, for the same reason: each read would add its lead again.
- Leaders exchange only their own times. Forwarded estimates would keep each other alive after the fast clock was corrected.
- A coordinator ignores its own clock if that is ahead. Otherwise the fastest follower would put all other reads behind.

The first read of a coordinator after 10 to 20 s without replies still uses its own time.

# Why the main job was slower than in the third release

## Problem

At 30,000/s the p50 was 65 ms and the p99 129-383 ms, against 44-52 and 73-106 ms in the third release. [Two comparisons of builds](backlogs-outside-streams.md#the-slower-main-job-is-not-explained)
had found nothing, because one trial varies by more than the effect of one change.

## Method

A temporary patch timed each hop, and changed one setting every 3 s within one trial of the standard profile, on 32 AMD EPYC vCPUs. Each setting had four periods, spread over 132-144 s.
A cell is the median of the p50 and of the p99 of its eight seconds, without the first second of each period. Hops are means in ms. **Medians of seconds are lower than the p99 of a whole trial.**

## Cause

**The latency is queueing for the state stage, which was 82% busy on the leaders and 78% on the followers.** With 300,000-500,000 contracts in memory it [had been 62%](limits-of-the-rate.md). A contract across groups passes four entries,
and waits for the slowest follower once. There were no periodic stalls.

| Setting, with 0.3-1.2% of steal time | p50, p99 | Follower's state stage | Age of an entry at its proposal | Proposal to output | Attestation |
|---|---|---|---|---|---|
| Unchanged | 56, 97 | 78% | 3.4 | 9.8 | 10.5 |
| **The open entry never waits for `Apply`** | 53, 88 | 78% | 2.1 | 6.9 | 8.9 |
| It waits for one committed entry instead of two | 63, 105 | 74% | 4.3 | 10.1 | 9.4 |
| **The state stage has its own goroutine, which waits on a futex** | 55, 93 | 73% | 2.8 | 7.7 | 7.7 |
| Every stage has one | 63, 111 | 72% | 3.7 | 9.9 | 8.1 |
| No snapshot begins | 58, 98 | 79% | 2.9 | 8.1 | 9.8 |
| Entries 1 ms apart | 64, 110 | 79% | 3.2 | 9.7 | 9.9 |
| Entries 3.4 ms apart | 63, 100 | 75% | 3.3 | 8.9 | 9.9 |
| 16 Ps instead of 8 | 73, 126 | 74% | 4.1 | 11.0 | 8.5 |
| Three times the collector's headroom | 100, 174 | 80% | 4.6 | 13.7 | 16.0 |

The last row measures the growth of the heap, not a larger heap: system time rose by half a core per leader, and one batch took 167 ms. The row after it in time was that of 1 ms, which it may have disturbed.

## Decision

- **The open entry waits only behind six committed entries.** An entry that only waits for the leader's `Apply` had seemed useless. But the followers apply it meanwhile, and it carries the confirmation of the earlier ones.
- **The state stage stays on one thread.** It used to move to whichever thread had given it work, and so, presumably, lost its cache.

A second trial had both changes, with the goroutine locked to its thread, and 1.4-7.4% of steal time:

| Setting | p50, p99 | State stage: leader, follower | Attestation of a fetch, of an outcome | Steal time |
|---|---|---|---|---|
| Both changes | 57, 104 | 77%, 71% | 2.9, 6.4 | 5.6% |
| Without the thread | 77, 133 | 81%, 79% | 5.8, 11.6 | 7.4% |
| The thread has a priority of -10 | 59, 119 | 76%, 71% | 3.4, 7.3 | 5.2% |
| It spins for 0.5 ms before it sleeps | 55, 88 | 73%, 70% | 3.1, 6.4 | 3.3% |
| 6 Ps in leaders and 5 in followers | 53, 93 | 74%, 68% | 2.8, 5.9 | 1.4% |
| Every follower learns of a commit at once | 57, 93 | 77%, 72% | 2.8, 5.8 | 3.5% |

The last three follow the steal time too closely to count. Spinning would also cost up to a core per lightly loaded group.

Averaged over all events of a kind, a leader's garbage collection added 8 ms to the contracts of about 80 ms, once per second. A full audit added 5 ms, a follower's collection 3 ms, and a snapshot up to 10 ms for about a second.

## Result

Commit `8ec5bbde` also reads rows ahead of `Apply`. It alternated with the third release at 30,000/s, one trial of 10 s each. Cells are p50, p99, and steal time in s.

| Pair | Third release | `8ec5bbde` |
|---|---|---|
| 1 | 61, 116 (4.1) | 64, **275** (0.8) |
| 2 | 67, 143 (5.4) | 58, 118 (2.8) |
| 3 | 51, 100 (0.4) | 38, 65 (0.1) |

**The target is met only in the quietest run, and the first pair is not explained.** That trial had little steal time and an ordinary median, so it was an episode rather than a lasting queue; it had no timers.
Growth of the heap into untouched memory produced similar figures above. The nodes used 592-650 µs per contract against 545-586 µs. The share of the thread, of the further entries and of the read-ahead in that was not measured.
The cases of overload were not repeated with the new threshold.

## Not built

Overlapping log writes would save little here: a write took 0.8 ms, and the log was idle 60% of the time.

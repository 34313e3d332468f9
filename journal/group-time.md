# Time in log entries

## Problem

Deadlines are judged by entry time. One or two clocks that jump by hours must neither expire transactions nor stop their expiry.

## Options, compared on paper

| Rule | Fails when |
|---|---|
| The leader's clock | the leader's clock jumps |
| The median of the known clocks | only three or four are known and two of them are ahead |
| The third highest known clock | only three are known and one is behind: time stands still, and a start in that window gets a deadline that is too early |
| **The third highest, and at least the last entry's time plus the monotonic time since** | three faults at once: two nodes down and one clock wrong, after a restart of the rest |

## Details

- The monotonic term runs at 99%. At 100% the time would follow the fastest oscillator of any past leader and never come back.
- If the leader's own clock is within 0.5 s of the estimate it is used instead, because a sample is always late by its message delay,
  which would make deadlines early.
- A sample counts only if it echoes a recent message. A node that wakes from a pause reads old statuses from its sockets.
- A new leader waits up to 2 s for three clocks that agree before it accepts three that do not.

## The case that I had accepted was real

I had dismissed the last row's failure as three faults at once. The check on separate machines produced it with two slow clocks and a
power cut after which only three nodes returned: time lagged by the 5.5 s of downtime, jumped when the others came back, and 35 deadlines
fired up to 3.9 s early. The log itself is a witness, though: a clock that is behind the last entry is wrong, whatever the others say. Up to two such
clocks are now left out, and the lowest remaining one counts. What stays undecidable is a clock that is slow by less than the downtime,
because it looks the same as a correct one beside a fast one.

## Ending nothing early although the time is undecidable

The clocks (slow, correct, correct) and (correct, fast, fast) give three restarted nodes the same readings. So do (slow, slow, correct) and
(correct, correct, fast). No choice of log time is right for both, but a timer needs a duration, not the time.

| Option | Verdict |
|---|---|
| Add a margin up to the third lowest clock to new timers | Never early, but two fast clocks, or even one, postpone a deadline by hours. |
| The same, but two clocks that agree outvote a third that is over a minute ahead | Built first. Two slow clocks still end timers early, and two fast ones still postpone them. |
| Record the later jump, and postpone what was set before it | On paper. Each timer needs its start time, and a publication's expiry is judged at once by other groups, whose time does not lag. |
| Survivors state the time | Does nothing after a power cut. Kept to make margins rare. |
| Refuse to serve | On paper. One wrong clock among three would stop a group that has a majority. |
| **The margin, plus a second timer on the leaders' monotonic clocks; the first one ends the wait** | Neither is early. The first is exact if the clocks were slow, the second if they were fast. |

- Each entry carries the monotonic time since its leader's previous entry, less 0.01% for drift. The sum omits the time between leaders, so it can only be late.
- Everything that is stored or sent holds the time with the margin, so code that knows nothing of the second timer errs on the late side.
  The one such reader that matters is the history's receipt for a message ID.
- A node remembers the last time that the clocks determined, advances it with its monotonic clock, and gives it to restarted peers. It only caps
  the margin. Unlike a shared floor, a value that runs ahead cannot advance the log.
- Without a margin, the cost is one comparison per timer that is set or deleted.

| Change removed | Schedules that fail, of the 44 in `TestTimersSetAfterOutageAreExact` |
|---|---|
| Margin and monotonic timer | 24, all early |
| Monotonic timer | 34, all late |

Without the survivors' time, `TestSurvivorConfirmsTime` sees a margin of 5 h. The simulator's check now allows no early timer in any case.
The seeds 400,001 to 406,000 pass, but none of them commits an entry with a margin. Seeds with outages were added afterwards, and found
more bugs; see `check-review.md`.
A temporary build therefore put a margin of 10,000 s into every second entry at random, and verified after each entry that every monotonic timer has a
live subject. The seeds 1 to 500 passed.

What remains undecidable is the time itself: `tx.Now` lags, and timers from before the outage are late by the lag.

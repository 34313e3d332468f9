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

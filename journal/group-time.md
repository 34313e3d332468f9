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

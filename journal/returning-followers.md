# Two followers return at 30,000/s

## Problem

In `freight bench --case followers`, neither follower had caught up after 38 s ([restart-time.md](restart-time.md)). The limits are 30 s, and a p99 of 150 ms meanwhile.

## Where the time goes

One run with the standard profile on 32 cores, with 10 s of steal time:

| Seconds after the return | Restarted follower | Empty follower |
|---|---|---|
| Its snapshot is loaded | 4.2 | 6.7, including the download of 1.1 GB |
| Entries behind after 7 s, while the group adds about 400 per second | 4,497 | 5,406 |
| Both vote and have caught up | 22.5 | |

Both gained about 330 entries per second, so they applied 1.8 times as fast as the group. In a profile of a follower that was catching up, `State.Apply` was 93% of its state stage. The time is therefore
the load, plus the backlog divided by 0.8. **The limit of 30 s held in that run, with no change to the catch-up itself**, probably because `Apply` has become faster. The margin is small: a snapshot can be 15 s old, and a
run with half as many contracts on a busy machine took 28.7 s.

**The p99 missed its limit, at 1,041 ms.** Single intervals of 5 s had 77 to 185 ms, and two had 738 and 1,295 ms. Those two included a needless handover, which [was then fixed](moving-leadership.md), but also the download.
The run was not repeated on a quiet machine, so the cause is not isolated. One group is near its capacity at that rate: on a busy machine it fell seconds behind before the followers had returned.
At 15,000/s with 1 million suspended, one run on that busy machine met both limits, with 19.7 s and 101 ms.

The simulator does not reproduce it. With `Apply` 55% busy, the longest latency during a catch-up was 32-53 ms, and 30-41 ms after a restart of all nodes. It has no shared cores and no cold caches.

## Not built

| Option | Estimate |
|---|---|
| A fresh snapshot for each download, also for a restarted follower | It removes the snapshot's age from the backlog, up to 19 s of catching up. It adds a snapshot and a second download while the p99 is measured. |
| Receive the log during the download | Nothing, because `Apply` is the limit. |
| Refuse starts until the followers are back | It trades the p99 of clients for the followers' time. |

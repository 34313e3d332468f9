# A share of the window for each sending group

[backlogs-outside-streams.md](backlogs-outside-streams.md) has since solved the recovery, and [worker-share.md](worker-share.md) limits slow programs.

## Problem

After a partition, the healthy group refused its own clients. Queue metrics, sampled each second, showed why. Chunks had a limit beside the window, so a backlog
raised the commit delay from 6 to 93 ms, at which the window no longer carried the group's ordinary rate. Its starts fell from 15,000/s to 2,000/s, and proofs then waited for them.
Under overload, messages had twice the weight of starts, overtook them and had to be buffered.

## Rule

Chunks occupy slots, and each sending group has its own weight. Starts weigh as much as messages, and may wait 100 ms, so that a client's halved window does not empty their queue.
Large transactions occupy more slots. The least rate of background work grows while it is the limit, which lets 20,000 timers/s keep up.

Rejected by argument: a fixed small limit for chunks starves them at capacity, and so does treating them as background work.

## Measurements

Single runs on 32 cores at 30,000/s. Sizes and steal time differ, so no pair isolates a change. Every run passed the check.

| Case | Before | After |
|---|---|---|
| Partition: p99 of unaffected contracts | 10.6 s (15 s, 500,000 suspended, 179 s of steal time) | 342 ms (10 s, 1 million, 4 s); **12.6 s** (15 s, 3 million, 47 s, with rows on disk) |
| Goodput | 52,100/s for 12 s | 54,000/s for 6 s |
| 400 slow steps: p99 of the others | 4.0 s | 2.0 s |

**The partition is not solved.** The returning group's proofs are not held back by the queue in the healthy group, only its starts are. That queue therefore lasts, and the
healthy group's window stays full, at 30 to 70 ms per entry and about half its usual throughput. With 1 million suspended and 23 s of steal time, a partition of 15 s gave 4.2 s.
In its profile, applying entries took 79% of a core, without a dominant function. Evicting idle records and polling pending cancellations after each entry took 6% each.
Untried: holding back the returning group's messages by its peers' queue delay.

A step of 60 ms outlasted the 50 ms of a batch, and cost an interrupted attempt and two new processes. Its program's workers now get a longer limit. The replays of ten replicas still fill all cores.

## What failed

- **A quarter of the weight for a backlog of chunks** gave 6.9 s at 1 million and 25 s at 3 million, with 171 and 100 s of steal time. Both groups' starts fell to zero, probably because those refused
  for their destination filled the player's queue.
- **A window of 2,560** left goodput at 54,700/s, and raised the unaffected p99 from 342 ms to 2.9 s.
- **`SCHED_IDLE` for a slow program's further workers** gave 1.7 s instead of 2.0 s, and would starve their heartbeats on a busy machine.
- **One worker for a slow program unless 40% of the cores are idle** gave 2.3 s, in a run with 45 s of steal time. It was dropped.
- **Read sessions** sorted their whole log for each late commit. I took that for the cause of the slow entries. It is now a merge, and the entries stayed slow.
- **Recognizing a backlog only by its queue's length** let its first chunks fill the queue of steps, which refused local starts.

## A slow follower

Four times the majority's duration stays allowed for single rounds, because load delays some attestations. A follower beyond twice that duration for 0.5 s loses the allowance.
One that is less than twice as slow still delays every commit; that is the price of waiting for each healthy replica.

## Outside the scheduler

Scrubbing and backfill also run on followers, which have no scheduler, and have fixed byte rates. Reads are bounded only by memory.

# Keeping backlogs out of streams

## Problem

After a partition of 15 s at 30,000/s, the cluster never recovered under load. A temporary patch logged each leader's commands, active items and queues once per second.

While chunks waited 1-3 s in a leader's queue, its group settled 11,000-14,000 contracts/s, less than the offered 15,000. When that queue emptied, the same group settled 19,000-23,000.
So the queue lowered the capacity, and that kept the queue. The state stage was about 90% busy, with a flat profile. The probable cost, not measured by itself, is that records idle
for 0.5 s are encoded and evicted, and then decoded again for each answer.

## Rule

A stream stays short. Chunks have weight 16 instead of 4. A completion for a group that lags waits on its leader, and resumes as background work.
Other steps still enter the stream, because they may start a timeout, and refusing starts would fill a client's queue.

Two smaller changes came with it. The open entry grows while two committed entries await `Apply`; a saturated leader used to keep twelve small ones there. The window follows the time
to commit instead of the time to apply, with which it had grown to 16,000 by feedback. Neither was timed by itself.

## Measurements

`freight bench --case partition --groups 2` with 3 million suspended on 32 cores, one run each, on different hosts. Every run passed the check. The backlog was about 385,000.

| Build | 99% drained, s | Recovery, s | Unaffected p99, s | Steal time, s |
|---|---|---|---|---|
| Before | 36.9, after the load's end | Not within 32 | 11.7 | 7 |
| No entries for backlogs, no refusal by destination | 19.7 | Not within 32 | 4.7 | 4 |
| Completions wait, and the two smaller changes | 38.2 | Not within 37 | 5.5 | 6 |
| The same with weight 16, and four times larger entries for backlogs (**kept**) | 34.9 | Not within 38; the p99 was 192 ms by then | 2.2 | 20 |
| Also a sixth of that weight for a backlog, and clients' writes as background work while a peer queues | 37.7 | Not within 38 | 5.4 | 11 |
| Also completions wait for a queue delay of 100 ms, and background work ages ten times more slowly | 37.9 | Not within 38 | 2.3 | 3 |
| The kept build, with other changes to snapshots and the state stage, and a longer load | 26.2 | **27.4**, ideally 21.0 | 1.6 | 5 |

Waiting completions without the higher weight were not enough: the returning group's proofs kept the healthy group's queue at 0.7 s. Weight 16 was not run without them.

**The guess of [chunk-shares.md](chunk-shares.md) was wrong.** Holding back the returning group's writes while its peer queues made the result worse. The lower weight in that run let the queue last.

## What remains

The unaffected p99 misses 250 ms. The reservations of 15 s of starts are answered within 2 s, in which the healthy group serves almost no client, even at a sixth of the weight.
It then shares its spare capacity between those clients and the background work.

A wake-up of 80,000 takes 3.3-3.5 s with a full window, and the others' p99 is then 280-320 ms. It nearly doubles a group's commits, so the limits of 3 s and 150 ms together need a cheaper `Apply`.

In a test with 360,000 queued answers on a heavily overloaded machine, local transactions stalled for 6.6 and 8.2 s, and for 1.7 s in a third run with less load. The build before
had 1.9 s in one run. Undoing the weight, the larger entries or the growing open entry gave 3.6, 3.7 and 2.7 s, so no cause was isolated. [large-steps.md](large-steps.md) has a later run.

Two thousand parents that each start 1,000 children stalled their group for 31-66 s on that machine, before and after this change. The same entry has the cause.

Reads, scrubbing and backfill still bypass the scheduler, with their limits of memory and bytes per second.

## The slower main job is not explained

At 2115575b, the p99 at 30,000/s was 129-383 ms, against 73-106 ms for release 3. Two suspects were undone separately, in three alternating runs each (p50 / p99 in ms, steal time in parentheses):

| Undone | Runs |
|---|---|
| The growing open entry | 94 / 254 (27 s); 95 / 270 (19 s); 186 / 409 (55 s) |
| The spill before a snapshot, a78a5ec2 | 51 / 99 (3 s); 80 / 150 (17 s); 85 / 217 (1 s) |

Steal time hides any effect of the first. The second was still slow in its quietest run. Both stay.

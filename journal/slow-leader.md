# A leader with a slow disk

## Problem

A disk that stalls for 2 s takes its node out of Raft, but a merely slow one did not. In the promise check on separate machines, a leader whose disk was capped kept leading,
and contracts took up to 6.6 s. Raft applies an entry only once the node's own copy is durable, so four fast followers do not help such a leader.

## Options

| Signal | Verdict |
|---|---|
| A lower stall timeout | Not built. It is absolute, so on a shared slow disk all five nodes would leave Raft. |
| Mean duration of a write, against the peers' | Not built. One file system commit of 150 ms (`catch-up.md`) moves the mean, and each node sees it at another time. |
| Time from submission to completion on the loop | Not built. A leader's loop is always the busiest, so leadership would move in circles. |
| The fastest write of each second, timed in the job, against the peers' | Replaced: see below. |
| The fastest of the last eight writes, against the slower of a peer's last two | Chosen. It shares the handover for steal time (`scale-out.md`). |

It did not notice [a disk that stalls repeatedly](stalling-leader-disk.md).

## Replicas on one machine

I had written that replicas on one machine never hand over, because they measure the same value. They measure it up to a second apart, so after a sudden rise the leader
compares its new value with its peers' old ones. With one second of 60% steal time injected in every seven, an idle cluster on one machine made 7 offers in 65 s.
The difference must now last for 2 s, and the same run made none. That also delays a justified handover by 2 s. Its effect on 48 groups was not measured.

Taking no samples if all nodes have one host name also gave no offer. It was dropped because it misses hosts with several addresses, and shared disks.

## Disks that vary

An idle group writes once per second, so the fastest write of a second was one sample, and one of four peers often had a third of it. With a log-normal delay
injected into every fsync (median 30 ms, sigma 1, at most 500 ms), an idle cluster on one machine made 6 offers in 90 s, and a simulated schedule handed over within 100 s for 20 seeds of 20.
Comparing the leader's fastest of eight writes with the slower of a peer's last two gave no offer in the same run, and none for 100 seeds.
A leader now needs eight slow writes first: 2.4 s at 300 ms each, or 8 s in an idle group.

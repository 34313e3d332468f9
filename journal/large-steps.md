# A large step occupies a slot for every four effects

## Problem

Two thousand parents that each start 1,000 children stalled their group for 31-66 s on an overloaded machine, and for 4.2 s with priority on the same machine.
A step occupied one slot whatever its result. A profile showed `Apply` busy with the parents' steps, and the leader had up to 30 MB of unapplied entries, behind which every other write waited.
All parents then were prepared together: the state had 459 MiB, with two million unchecked starts.

## Rule

An executed step with at least 128 operations and effects waits for their slots as background work, and gets entries of its own. A parent also waits while a window of checks is queued.

Rejected by argument: counting the bytes of unapplied entries. A large result costs `Apply` far less per byte than small effects, and the steps that are already executing would still enter the log together.

| Build, one run each | Longest time without an unrelated commit | Largest state | Peak memory of a node |
|---|---|---|---|
| Before | 4.2 s | 459 MiB | 1,792 MiB |
| With the rule | 0.6 s | 95 MiB, with 600,000 children open | 807 MiB |

Children started at about 20,000/s before and 14,000/s with the rule. The hosts differed in steal time, so the cost is not established.

## What failed

The first build passed that check with 0.3 s, but its status log showed that no child had started, and that the group had stopped committing parents. The parents' backlog held back all starts of their
program, those starts used the memory that checks need, and the parents waited for the checks. Steps that enter the log with a start now have a queue of their own, and checks that wait for memory hold back no parent.

## The other reported stall

With 360,000 queued answers, local transactions had stalled for 6.6 and 8.2 s, and 69,134 starts had timed out. Those runs had idle priority on a machine with a load average above 100, and the
starts had fallen behind their 12,000/s without any refusal. With priority and no change, no start failed and the longest stall was 1.3 s.

## Figures at 2a81cd97

One cluster with 3 million suspended ran four cases in this order at 30,000/s, with an assumed capacity of 48,000/s and 1 to 5 s of steal time each. Every check passed. The builds differ in much else, so no pair isolates a change.

| Case | Earlier run | This run |
|---|---|---|
| `child-starts`: p99 of the others | 446 ms | 399 ms; 648 ms in the first second, then 134-210 ms |
| `wake`: duration; p99 of the others | 3.5 s; 323 ms | 4.4 s; 868 ms. The cause of the rise is not known. |
| `partition`: recovery; unaffected p99 | 27.4 s; 1.6 s | 31.3 s; 1.6 s |
| `restart`: all groups commit | 10.2 s | 3.8 s, but no second met 100 ms before the load ended |

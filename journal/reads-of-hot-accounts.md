# A read that waits for no outcome

## Problem

On 48 groups at 30,000/s, a typical read took 175 ms and a contract 82 ms ([time-at-full-size.md](time-at-full-size.md)). A read of the standard profile has two to four accounts, and 60% include the
largest carrier. About 6,000 contracts/s credit it, so some 200 transactions of all 47 other groups are prepared on it at any time.

The [protocol](snapshot-reads.md) waited twice for all of them: first because one might have been reported already, then because one might commit at or below the read's timestamp. Each wait ended with
the slowest of those transactions, which depends on the slowest group and on that transaction's other participant. The fan-out was parallel, and no read was retried.

## Options

Both waits need only a fact about the home: how high its decided commits are, and how low its later ones can be.

| Option | Assessment |
|---|---|
| **The second wait uses the clock in each chunk as a watermark** | No further message, and no replicated state. |
| **The first wait asks each home for its clock** | A round trip and a read index per home. Concurrent reads share a round, and a leader sends at most 5,000 queries/s. |
| The watermark for the first wait too | Wrong. A clock that is ahead does not show that the chunk left after the read began. |
| The existing barrier through the logs | By count, five entries in series for each wait. |
| A lease instead of the read index | A new leader commits before its predecessor's lease has ended. Only fetches wait for that. |
| The home proves its leadership by its next entry | It saves the heartbeats. Built, but it needs a clock from before the commit of entries in flight; see below. |

The values are now sampled before the first wait. The timestamp is therefore about the time of the read's arrival, and the watermarks approach it while the homes answer.
A query is never repeated: without an answer, the read waits for the outcome as before.

## Measurements

The median read of a hot and a cold account in the simulator (`TestReadOfHotAccountAwaitsNoOutcome`): six groups, round trips of 2 ms, syncs of 1 ms.

| Build, each including the previous ones | Equal groups, ms | One group with syncs of 10 ms |
|---|---|---|
| Before | 46.3 | 70.8 |
| Watermarks | 44.1 | 68.3 |
| Clocks of the homes, proved by an entry | 29.8 | 49.5 |
| No read index and no confirmation before the first reply (not kept) | 22.9 | 44.6 |
| **Clocks of the homes after a read index, and the sample after the own one** | 28.1 | 36.9 |

The watermarks alone gain little, because the late sample made the timestamp late.

`freight bench --groups 4 --rate 2500 --round-trip 2ms --fsync-delay 1ms --suspended 5000 --shippers 9000 --carriers 1000 --duration 6s --read-percent 4`, three alternating runs.
The machine had a load average of 80-105 on 32 cores, so only the ratio to a contract means much. Every check passed.

| | Read p50, ms | Read p99 | Contract p50 | Ratio of the p50 |
|---|---|---|---|---|
| Before | 138, 195, 139 | 224, 318, 251 | 107, 155, 112 | 1.25-1.29 |
| After | 75, 84, 66 | 140, 157, 129 | 111, 125, 100 | 0.66-0.68 |

On 12 groups of separate machines at the same rate per group, the typical read took 65-73 ms before, beside contracts of 49-55 ms. With this and the other changes of that time it took 35-46 ms, beside 48-56 ms.
Those series ran at different times, so compare the ratios: 1.3 and 0.6-0.9. **The goal of 20 ms is missed.**

An independent check, by a model, recorded 36,000 reads on three groups under 86 faults and moves, and found no wrong answer. The same load caught a build that ignores the homes' clocks within 25 s.
It did not run real processes with skewed clocks.

## What failed

The fastest variant sampled at the request's arrival, and required the read index only before the values left. That keeps the documented promise, because a leader has applied whatever it has reported.
But the simulator requires more: a read includes every commit that is in a committed entry, reported or not. Thirteen schedules failed, and the variant was dropped instead of the check.

A home that has no chunk to send raises no watermark. So its answer also named its last chunk, and counted as a watermark once that chunk was applied, and the second wait asked again. In the simulator with
12 groups, that gave 20.9 instead of 21.1 ms, and 29.4 instead of 33.3 ms with a slow group. On 12 groups of separate machines, three alternating runs gave 38, 40 and 42 ms against 46, 40 and 37 ms.
It doubles the queries, and was dropped. It was not tried on 48 groups.

## What remains

A read of a hot account still waits for the slowest of all groups, for about two of its entries and the gap until its next chunk. That follows from the promise that a read has exactly the commits at or
below its timestamp. A read index and three confirmations are in series with the messages between the groups.

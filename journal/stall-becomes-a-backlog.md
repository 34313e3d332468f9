# A short stall became a backlog of seconds

**Found by** the benchmark. On a host with much steal time, the p99 at 30,000/s was 1.8-12 s, against 0.4-1 s for the fourth release, while the p50 was no worse.

**Wrong guess.** More commits were attested by all five replicas, so they seemed to wait for a slow follower. With the attestation rules of the fourth release, the p99 was still 5.1, 7.1 and 2.1 s.

**Cause.** A queue of 4,096 messages from another group, which a stall of about 70 ms leaves, counted as the [backlog of a returning group](background-load-limit.md). It then yielded to the group's clients.
But the clients of both groups fed that queue, so it grew until they were overloaded. The steps of an entry that was only large, as after a stall, also counted as a burst and yielded.

**Fix.** A backlog can begin only after an interruption: within 250 ms of the end of a silence of 1 s, or within 1 s of such a lag of the opposite stream. A burst needs over 1,024 steps beyond one per command.

## Measurements

`freight bench --groups 2 --rate 30000 --duration 10s --suspended 400000 --shippers 180000 --carriers 20000` on 32 cores. A script stopped each node at random, for 30 ms on average.
Switches in one build selected the variants. Each cell has the p99 from proof to commit of three alternating runs, in ms.

| Build | Stopped for 15%, steal time 0-122 s | For 15%, at most 8 s | For 27%, none |
|---|---|---|---|
| Fourth release | 561, 339, 461 | 427, 441, 349 | 1,003, 574, 748 |
| Before | 4,967, 1,447, 601 | 593, 300, 401 | 4,312, 3,842, 4,721 |
| Only the rule for bursts | 7,706, 5,832, 461 | | |
| That, and no backlog yields | 1,607, 787, 401 | | |
| **Both fixes** | | 447, 298, 457 | 813, 506, 503 |
| Also the least rate of 8,192/s for background work | | 484, 654, 264 | |
| Also a window that follows the loaded round trip | | 309, 337, 302 | |

In the first column, the steal time differed between the rows, and the fourth release had at most 31 s. The rule for bursts gains nothing measurable by itself. The last two rows would undo earlier fixes for no clear gain.

One trial each with both fixes: `partition` recovered in 30.9 s with an unaffected p99 of 204 ms, and `followers` had a p99 of 83 ms and voted after 18 s.
`restart` drained its backlog in 6.8 s, but its p99 **still stayed above 100 ms**. That is not traced.

**Cost.** A burst from a group whose stream was flowing no longer yields at its receiver. The sender paces it.

**Tests.** `TestOnlyAnInterruptedStreamHasABacklog` and `TestEntryWithOneStepPerCommandIsNoBurst`. On real processes the bug needs 20 busy cores.

## A leader whose workers are stopped

A tester saw no commit for 21 s. With the workers stopped once, the next commit took 3.2 s, which is their heartbeat's timeout. It took 23.6 s only while each new worker was stopped too, until the timeout of its start.
No answer was wrong, so that stays.

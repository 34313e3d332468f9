# Scripted schedules, and what they found

## Problem

Random schedules reach a narrow race only by chance, and they check safety and eventual progress. They do not check that a
limit holds in time, that a status is truthful, or that the right requests are refused. `internal/testing/simulator/schedules` therefore
steers the same simulator into each known race, and asserts both that it got there and what must follow.

All figures are from a shared 32-core machine with a load average of 35 to 80. Simulated times do not depend on that.

## Can the schedules fail?

Ten bugs were planted one at a time with `go test -overlay`, each against the schedule meant for it: no blocking of steps, one
outbox limit for all starts, one limit for starts and messages, waiting for every replica, a read that adds no later change,
one that adds all, a read without a read index, a fetch without a claim, trusting the leader's own clock, and a second `Leader`
after a failed handover. Nine were caught at once. The handover schedule missed its bug, because the entries in flight committed
before the handover timed out. It now holds them back until then, and catches it.

## Bugs found

| Schedule | Bug | Fix |
|---|---|---|
| Two replicas with altered state | Both noticed within one status interval, saw the other as sound, and gave up their votes together. | A replica waits until its peers have echoed a status that reports its divergence. |
| Two lost disks, then two crashes | A rejoining node reported `follower` in the joint configuration. Two crashes in those milliseconds left three running nodes without a quorum. It showed only under further seeds. | It reports `learner` until the swap has ended. |
| Overload on real processes | Reads of a busy key never ended: each session expired after 1.5 s, in the second of its two waits for prepared transactions. | Sessions last 5 s, and the coordinator repeats its requests every 0.5 s instead of starting again. |
| Reads while a group has no majority | Each retry left a session in the healthy group, which collected every change of its keys: 20 at a time for one read. | The coordinator closes the sessions of a failed attempt. |

Before the third fix, three of three reads of the busiest account under overload failed with `unavailable`. Afterwards six of six
succeeded, in 1.9 to 2.7 s. The freight player's reads still queue behind its own retry slots at that latency. Refusing starts at a
lower commit delay would shorten the waits themselves, but would also refuse starts on a slow disk. It was not tried.

## An unreachable group

One limit on the whole outbox refused every start once one group had been unreachable for long enough. The schedule offers three
streams for 40 s, with deadlines of 1 s and a limit of 4 KiB: transactions whose first step names the unreachable group, whose
second step does, and which never do.

| Option | Outbox | Unrelated starts |
|---|---|---|
| Refuse every start at the limit | Stops at the limit | Refused |
| Refuse starts by their first step, and all at eight times the limit | Grows to 33 KB through the second stream | Refused later |
| **Also hold back a later step that names the group** | Level at 6.2 KB | All 800 commit |

The excess over the limit is the aborts of transactions that had already sent a request. A held step costs one more execution when the
group returns. Aborting the transaction instead would have been simpler, but it would lose work whose deadline may be days away.

## Twice the sustainable rate

In the simulator, with workers that can run 4,000 transactions in 12 s, 8,000 are offered. About 3,950 starts and no message are
refused, and about 3,980 transactions commit. Open transactions stay near 70, and log and snapshots near 220 KB.

On real processes, one group with the feed and the player under `taskset` on 4 cores settled about 5,200 contracts/s. It was then offered
12,000/s for 100 s with default settings (`freight bench --groups 1 --suspended 0 --duration 100s --rate 12000 --drain 200s`). The client
repeats refused starts, so the overload lasted 220 s. The group settled 5,151/s, and the check passed on all 1.2 million contracts.
The sizes are in MiB, without the workers, and the directories are one node's.

| Seconds | Largest resident set (the leader's) | The other four | Log | Snapshots | History |
|---|---|---|---|---|---|
| 21 | 332 | 242-250 | 45 | 1 | 6 |
| 41 | 381 | 266-285 | 114 | 24 | 31 |
| 71 | 406 | 297-305 | 196 | 42 | 69 |
| 121 | 415 | 312-321 | 196 | 47 | 155 |
| 171 | 423 | 307-331 | 196 | 50 | 196 |
| 222 | 424 | 287-320 | 197 | 36 | 258 |

Only the history grows, by about 250 bytes per contract, as it does at any rate until the retention ends.

## Time until commits resume

The worst of 25 seeds, for a fault in the home group or in a participant of two groups:

| Fault of the leader | Seconds |
|---|---|
| Crash, alone or with a follower | 1.12 |
| Silent partition | 1.45 |
| It sends but receives nothing | 2.70 |

The last is close to the limit of 3 s, because its heartbeats keep the followers from campaigning until it has stepped down.

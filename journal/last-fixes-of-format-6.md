# The last fixes of format 6: cost, regressions and checks

Three independent tests, by models, reported 22 bugs on `12b5ab28`. Three more tested the fixes, and reported 10 cases, half of which the fixes had caused. Each has its own entry.

## Cost

`freight bench --groups 2 --rate 30000 --duration 20s` on 32 cores, in three alternating runs. Every answer was right.

| | CPU per contract, µs | p50, ms | p99, ms | Read p99, ms | Steal time, s | Peak memory, GB |
|---|---|---|---|---|---|---|
| `6d1d6744` | 591, 582, 577 | 51, 52, 64 | 98, 141, 149 | 94, 161, 162 | 1, 1, 25 | 12.2-12.6 |
| `88c72c25` | 623, 599, 597 | 46, 48, 46 | 95, 124, 90 | 55, 69, 63 | 3, 8, 12 | 17.8-18.1 |

The median CPU rose by 3%, and each run took more than any of the fourth release. `0c334c29` had been within that release's range on another host, but was not compared directly. The player takes 44-45 µs instead of 36-38.
No run had the steal time at which [the p99 had collapsed](stall-becomes-a-backlog.md).

## Regressions

| Fix | What it broke | Found by |
|---|---|---|
| [Publications during a move](stalled-move-retained-publications.md) | A waiter of a third group missed one | A test on real processes; the random test of moves had passed |
| Timeouts under a clock's margin | An `Until` was reported as `After` after a restore | The same |
| [Priorities at the reserve](disk-reserve.md) | Small paid contracts aborted, and a group stalled on full disks | The same |

The priorities stayed after their repair. Disks of 200 MiB still filled on one or two nodes in 5 of 7 runs, but also in 3 of 5 without them, and the group continued.

## The last recorded loads

An independent test, by a model, recorded 13 loads with 504 faults and 89,784 writes on `88c72c25` and `2e37a2eb`. None lost confirmed data or read a wrong value. Its checker covers 65 of 155 promises, and it ran no restore and no saturation.
It found one more bug, which `12b5ab28` has too. After an outage with a slow clock, log time runs at 99% of real time, while a monotonic timer ends a sleep. A sleep of 4 s then spans 3.97 s of `tx.Now`. That is not fixed.

## A test that crashed the race detector

`TestWaitsAboveTheBoundOutlastAFailover` crashed ThreadSanitizer in 48 of 48 runs, with the message of Go's issue 78156. It now runs on one processor, with the same assertions.

## A test that assumed its leader

`TestClientsKeepTheirCredentialsAfterARestoreFromTheArchive` failed in a full run in which slot 1 led. `token revoke` begins at slot 0, and its client ends that slow attempt, so the same refusal has the code `outcome_unknown`.
That answer is right. With the leader moved on purpose, the test failed three times of three. It now accepts exactly these two codes, with the same cause.

## Failures under load that are not traced

A full run beside a load average of about 250 timed out in `TestLeaderWithSlowLinksIsReplaced` and `TestRollingRestartFinishesFetchesThatAreNotIdempotent`. The latter logged a p50 of 0.9 s before its first fault.
Both then passed ten runs beside load, unchanged. `TestContractsEndAfterAWakeUpHasFilledTheDisks` hung in that run, before the repair of the priorities, which by reading explains it.
`TestWakeUpsAndFetchesLeaveAReserveOnDisk` once exceeded its disk by 0.5 MB, at a load average near 500.

## Two cores

The packages ran on two cores of a busy machine, at a raised priority, in several parts and on several commits. The simulator's package exceeded Go's default timeout of 10 minutes, so `make test` now allows more below 16 cores.
`tests/endtoend` passed in 29.5 minutes, `tests/manual` in 17 and `tests/compatibility` in 9.5. All other packages passed too, the simulator's in 8 minutes when it ran alone. The memory was not limited.

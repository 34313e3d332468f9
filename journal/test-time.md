# The time of the tests

**Problem.** CI took 19 minutes on 32 cores, and `make test` over 80 on two. The aims are 8 minutes for `make test` on 32 cores, 35 on two, and 14 for `.ci/run`.

## Where the time went

A model ran each test in its own process on five cores of a busy machine, and took the CPU time of the process with its children.

| Part | CPU time | Elapsed time |
|---|---|---|
| Compiling `cmd/reprise` with an empty cache, for each set of build settings | 225 s | 59 s |
| 281 end-to-end tests, without most of those of upgrades | 2,234 s, of which two that compiled an earlier release had 295 | 3,599 s in sum |
| The unit packages, without the simulator | 631 s, of which the engine had 240 | |
| `tests/manual`, without the release archives and the installation from git | 201 s | 158 s |
| `TestShortCheck`, which mostly sleeps | | 209 s |
| Starting ten nodes | 1.6 s | 1.7 s |
| A deployment to them | 0.7 to 1.4 s | 0.6 s |
| Those nodes when idle | 0.3 s per second | |
| Stopping them | 0.2 s | 0.05 s |

So on 32 cores the time went into waiting. About 70 end-to-end tests lacked `t.Parallel()`, and ran one after the other before the rest began.
Then `cmd/freight` and `tests/promisecheck` ran one test at a time. On two cores the time went into compiling: four earlier releases, two bridges, two architectures and several sets of build settings.

## Changes

| Change | What it gains by itself |
|---|---|
| The release archives, the installation from git and the older releases need the build tag `release`. | `tests/manual` had taken 17 minutes on two cores. A new test follows the tutorial with a checkout, so `make test` still covers it. |
| Tests and linters build with `-trimpath` and without cgo, like `reprise deploy`, `make dist` and the earlier releases. | One compilation of at least 225 CPU seconds less. `make test-race` still builds with cgo. |
| `go test` runs without its own `go vet`, which `make lint` includes. | Not measured |
| `testbuild` keeps executables in Go's build cache, through `go run -exec cp`. | A further build of `reprise` takes 0.3 s, without a link. A directory of our own would need a lock, an invalidation and a cleanup. |
| 39 end-to-end tests became parallel. | They leave the serial path. |
| The tests that need idle CPUs run in their own processes, one for every five CPUs. | On 32 cores, `TestShortCheck` bounds that stage, instead of the sum of three packages. |
| The tests of the simulator and the engine run at idle priority beside the clusters. | They leave the first stage, and use the CPU time that the clusters leave. |

The tests that stay serial set an environment variable, or fail if a busy machine causes an election.

## What failed or was rejected

| Option | Result |
|---|---|
| Clusters that tests without faults share | Not built. Of the 103 tests below 5 CPU seconds in a sample of 210, most inject a fault, have their own endpoints or settings, or assert on the whole cluster. By reading, about 20 could share, which saves about 50 of 2,234 CPU seconds. A shared cluster of two groups uses that much in three idle minutes. |
| One cause of the cost of a cluster | The guess was the zeroing of huge pages. In a profile, page faults had 7%, context switches 12%, and no other function more than 6%. |
| One file of each test program for all tests | Two tests overwrite their executable, and three then failed. Each test now gets a copy. |
| `GOGC=400` for the simulator | 13.9 and 15.5 CPU seconds for a sample, against 14.3 and 14.4. |
| The open-loop tests beside the unit tests or the parallel clusters | Not tried in a full run. With saturated CPUs, their backlog grows without bound. |

## The first full run

It ran on 32 cores while other builds and tests kept the load average between 140 and 240, and it had five failed tests, one of them after a timeout of 180 s.
The installations and linters took 185 s, and `make test` 551 s: 84 for the unit stage, 146 for the isolated stage, 299 for the cluster stage and 21 more for the simulator.
The scripted schedules took 70 s of the unit stage, and now run beside the clusters too.

No run on two cores was made. The CPU times above, the simulator, the open-loop tests and the compilation add up to an estimated 5,000 CPU seconds.
That is 42 minutes on two saturated cores, so the aim of 35 is probably missed.

`TestUpgradeCheck` failed in that run, because it started the previous release while the bridge of a killed node still had the data directory's lock. Its `Kill` now waits for that lock.

## Tests that had failed under load

| Test | Cause | Evidence | Change |
|---|---|---|---|
| `TestLeaderWithSlowLinksIsReplaced` | The test built its 200 inputs by repeated concatenation, within its timeout of 60 s. | In three runs, the inputs took 8 to 11 s, and the starts with the election 1.5 to 1.9 s. Eight runnable threads for each core turn the former into over 60 s. | It uses a `strings.Builder`. The inputs and the timeout are the same. |
| `TestRollingRestartFinishesFetchesThatAreNotIdempotent` | It needs 84 CPU seconds for its fixed number of commits, within a timeout of 180 s. It was slow, and did not hang. | On one core beside three busy loops, it passed in 171 s with a p50 of 0.57 s. The failed run had logged 0.9 s. | None. It needs about half a core. |
| `TestWakeUpsAndFetchesLeaveAReserveOnDisk` | For about a second, a burst of replies is in the log, a snapshot and the data files at once. This is the known limit of very small disks. | Sampled every 10 ms, the case of fetches peaked at 38 to 54 of 64 MiB in ten runs, with up to 24 MiB each of log and snapshots. The case of wake-ups peaked at 25. The files of a failed run were not examined. | None. As a parallel test it failed 1 of 10 runs, with 71 MiB, so it stays serial, and then passed 30 of 30. A follower that was paused 87% of the time did not reproduce it. |
| `TestContractsEndAfterAWakeUpHasFilledTheDisks` | Not reproduced. It hung before the [repair for small contracts behind large ones](priorities-at-the-reserve.md), which is its case. | It passed ten runs beside load. The earlier commit was not run. | None |

## Duplicates without an original

`TestUpgradeCheck` reported such duplicates twice beside saturating load. The nodes' logs show a change of leader during the calls both times: once just after the conversion,
and once when a leader handed over to a node with a shorter wake delay. A forwarding node then repeats its write, and the API permits that the first request is answered with `duplicate`.
The checker permitted it only around an injected fault. The record now has the conversion as a fault, and the checker also accepts a forwarded duplicate if the recorded terms differ across the call.
It still rejects one that was not forwarded, or that had no change of leader (`TestChangeOfLeaderExplainsOnlyAForwardedDuplicate`). The second failed record passes with that rule.

## Review of two changed tests

A model that had not written them reviewed both.

| Commit | Finding | Change |
|---|---|---|
| `205e1321` | `outcome_unknown` is right if slot 0 does not lead, because the client ends its attempt there. But the test also accepted it when slot 0 led, so it no longer checked `failed_precondition`. | It requires `failed_precondition` if slot 0 leads in one term before and after the command. |
| `6d1baff6` | The assertions are unchanged, and Go's issue 78156 describes the crash. But the limit of one processor also removed parallel execution from builds without the race detector. | The limit applies only with the race detector. |

# Repeated runs of the tests with real processes

CI had refused two submissions, each for one intermittent test. A model therefore repeated the packages on successive commits, on 32 cores that other builds and tests
kept at a load average of 60 to 540. One run of `tests/endtoend` had its data in memory, for races that need fast syncs. No run had a quiet machine.

| Package | Complete runs | Failed |
|---|---|---|
| `tests/endtoend` | 5 | 1 |
| `tests/promisecheck` | 5 | 1 |
| `cmd/freight` | 5 | 0 |
| `tests/bankcheck` | 4 | 0 |
| `tests/clients` | 4 | 0 |
| `tests/compatibility` | 4 | 2 |
| The first stage of `make test`, without the simulator | 4 | 1 |
| `make test-race` | 3 | 0 |
| `tests/manual` | 1 | 1 |

Six of the nine rows miss the intended five runs, for lack of CPU. Runs that were stopped are not counted; none had a failure.
With nearly all of the day's changes, `tests/endtoend` then passed six more runs of six, and `tests/bankcheck`, `tests/clients` and `tests/compatibility` their fifth.

| Failure | Cause | State |
|---|---|---|
| `TestConsoleRequiresTheScopeInspect` | Its token of 1 s expired during a call, which then ends with 503. Eight parallel callers reproduced that. It needs no load. | The test permits 503 during that step only. The status lets a client retry with a newer token, but the text is misleading: "has not answered within 0s". |
| `TestReleaseArchives/Source` | `freight demo` failed because its kill came 1,068 ms late. That limit protects measurements, and the demo makes none. | The demo allows a minute. `TestDemoPassesIfItsFaultIsLate` fails without that. |
| `TestUpgradeCheck`, 71 duplicates without an original | The examples are forwarded writes that took 2 to 4 s after the conversion, at a load average near 300, without a change of leader. By the code, the forwarding node repeats a write if a probe is unanswered for 1.5 s. The API permits that duplicate, but the checker only during an injected fault. | Unchanged. No injected delay has confirmed the cause. |
| `TestFixturesOfEveryRelease`, twice, and `TestRowsCoverEveryField` | Not intermittent: new fields preceded their fixtures and their export. | Fixed by later commits |

A later full run failed `TestNodeWithCommitsThatItsGroupHasLostKeepsThemAndReportsIt`. The leader changed while three nodes were down, so the restored node's image lacked the term
of the lost commits, and the new majority reused it. A delay of 3 s gave that timeout in 3 of 3 runs. The test now keeps a majority while it takes the image, and passes with the delay.
**The product's gap is open:** with a reused term, no node reports the lost commits, and the other replicas stop as diverged.

The repetition of a new test found that `Cluster.Pause` returned before the node had stopped: a paused node attested a payment. It now waits for the state in `/proc`.
Reading the tests found [a stale alarm](alarm-outlives-resolution.md) and [a stale refusal](refusal-outlives-transaction.md).

None of the four [open failures](tests-on-overloaded-cores.md) recurred in five runs, and `TestEndpointsAndKeysChangeUnderLoad` passed 15 more. By the code, its unknown outcome
needs a lost reply or a change of leader just before the endpoint stops being idempotent. The cause of the failure of `TestShortCheck` is still not established.

## The duration of CI

The schedules of the simulator now run in parallel: 76 s on the busy machine, against 151 s on CI's quiet one. The build cache is filled during the installations, which was not measured.
Running `cmd/freight` beside `tests/promisecheck` was undone, because two open-loop loads risk a failure for about two minutes.

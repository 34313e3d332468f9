# Tests that fail on overloaded cores

Two developers, both models, repeated the tests with several suites at once on a few cores, to find intermittent failures. **The causes below are not fixed.**

| Test | Failures | Suspected cause |
|---|---|---|
| `TestWritesAreBatchedWithinTheRequestLimits/few_large` | 16 of 35 runs with `-race` and 10 processes on 6 cores, and none without `-race`. Those that were examined took 95 to 118 calls, against a limit of 50. | Slow answers shrink the send window, and with it the batches. |
| `TestInspectionThroughTunnelDoesNotRetryAfterGroupTimeout` | 1 of the same 35 | The status probe exceeded 1.5 s, so the client retried. |
| Several tests in `tests/endtoend`, such as `TestRollingRestartFinishesFetchesThatAreNotIdempotent`, `TestExpiredOutcomeIsMarkedInEveryInterface` and `TestSharedSnapshotResumesGroupWithoutMajorityState` | Repeatedly, with three suites on 10 cores | Not established. Some reached the timeout of 180 s. |

No limit or workload was changed. `make test-race` now runs the client's package by itself, which only reduces the contention.

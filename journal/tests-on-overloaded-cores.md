# Tests that fail on overloaded cores

Developers, all models, repeated the tests with several suites at once on a few cores, to find intermittent failures. No limit or workload was changed.

| Test | Failures | Cause | State |
|---|---|---|---|
| Six tests of the client | Up to 20 of 20 runs with `-race` | They depended on the real clock. | [Fixed](client-tests-in-virtual-time.md) |
| `TestReplacementWhileAnotherNodeIsDown` | 1 of 18 | A defect of the product | [Fixed](unannounced-machine-with-slow-peers.md) |
| `TestExpiredOutcomeIsMarkedInEveryInterface` | 3 of 10, and later 0 of 18 | Reading the retained outcome took longer than its retention of 1 s. | The test repeats the commit and the reads until they take less. |
| `TestSharedSnapshotResumesGroupWithoutMajorityState` | 4 of 10, and later 0 of 18 | From the code: a slow follower's snapshot preceded the deletion, so three nodes agreed. | The test waits until that follower has applied the deletion. No injected delay confirmed that cause, and [another one](missing-alarm-after-halted-replica.md) is open. |
| `TestRollingRestartFinishesFetchesThatAreNotIdempotent`, `TestValuesMeanWhatEncodingJSONSays` | 2 of 18 for the first | The timeout of 180 s, while contracts took several seconds each | Open |
| `TestEndpointsAndKeysChangeUnderLoad` | 1 of 10, and later 0 of 18 | Not established. A contract got the documented `ErrOutcomeUnknown` of an endpoint that is no longer idempotent. | Open |
| `TestShortCheck` | 1 of 26 | Not established | Open |

An independent check, by a model, found that the old and new versions of the two changed end-to-end tests catch the same four planted defects.
With a delay of 2.5 s, the old test of expiry failed in 3 of 3 runs, and the new one in none.

## A suspended virtual machine

Both promise checks once failed with thousands of violations of `time-accurate`. The host had suspended the machine for 16 s: the kernel's log and a gap in
all nodes' logs show it. The nodes followed the stepped wall clock, while the recorder's monotonic clock stayed 16 s behind, also in the next test.
The tests now measure such a step, and repeat that run once, whatever its result. The first version discarded all violations of the first run, which a review rejected.
Now only four claims that compare the two clocks are left to the second run.

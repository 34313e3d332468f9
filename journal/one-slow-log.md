# One slow log seemed to raise the median latency by 5 ms

Found by CI, when [a removal](stored-hashes.md#removal) shifted the simulator's seeds. The product is unchanged.

**Trace.** Six seeds each alternated three runs with and without a delay of 15 ms in one follower's log.

| Mean | Healthy | Delayed |
|---|---|---|
| Proposal to commit | 2.19-2.25 ms | 2.37-2.59 ms |
| Commit of the last step to the proposal of the decision | 3.2-3.4 ms | 3.1-3.4 ms |
| Median latency of a run | 31-34 ms | 31-36 ms |

Only the commits are slower: their majority is the third fastest of four disks instead of five. That adds about 1.5 ms to a transaction, and no protocol avoids it.
Seed 0 had paired the fastest healthy run with the slowest delayed one. I had suspected the deferred commit notices, which would have shown in the second row.

**Test.** `TestFollowerAttestsBeforeItsOwnLogHasTheEntry` has its limit of 5 ms and its seed again, but takes the medians over three pairs of runs. It also limits the rise of the wait for attestations to 1 ms.
Twelve seeds gave 0-2 ms and under 0.04 ms. Without the report of early commits, the median rises by 21 ms and the test fails.

**Cost.** The test takes three times as long.

# A healthy replica was skipped because its round trip was old or unknown

**Found by** CI, where `TestMismatchInDistantSiteIsAwaited` failed at the first payment after the distance was switched on, and by a lead of an independent test, by a model.

**How it showed.** A transaction committed against the dissent of healthy, distant replicas.

| Situation | Cause | Fix |
|---|---|---|
| The route becomes longer. | The estimate is the least of five statuses, so it follows after more than a second. A round trip of 40 ms left 10 ms of the timeout for the replay. | Late confirmations of a round's entry count as distance, until they fall or a later status shows a shorter round trip. |
| A replica restarts at another distance. | The samples of the earlier process remained, and a missing estimate counted as zero. | A new process has no samples, and counts as 500 ms away until the first. Its first status is answered at once, so that takes one round trip. |
| A restarted replica is elected before a distant peer's status reaches it. | That peer counted as down at once. | It counts as down 2 s after the start, like any silent peer. |

**What failed.** The first version took the least delay of a series for the round trip. A follower that runs for 20 ms of every 100 ms then kept 11-13 ms of it after
each pause, and `TestFaultyFollowerDelaysFewTransactions` missed its limit with a p99 of 98 ms. Distance delays every confirmation alike, whereas the delays fall while a
replica catches up, so a series that falls below half of its first delay now counts for nothing. Probes at each tick were rejected by argument: they need a new message,
and their answer comes no earlier than a confirmation.

**What remains.** If a round trip grows at once by more than `attestation_wait`, the replica is as silent as a paused one until its first delayed message arrives.
The commits of that one round trip skip it, and the status names it. Waiting longer would delay every commit that is in progress when a follower fails.

**Cost.** If a node starts while a peer is dead and leads within 2 s, its first commits wait for up to 1.05 s. Each pair of nodes exchanges two more statuses per start.
In the simulator at seed 0, a periodically paused follower adds 11-31 ms to the p99, against 12-23 ms before. The leader's tick of 10 ms quantizes both.

**Tests.** `TestReplicaThatRestartsFarAwayIsAwaited` on real processes. In the simulator: `TestReplicasAreAwaitedWhileTheirRoundTripGrows`,
`TestReplicasThatRestartFarAwayAreAwaited` and `TestRestartedLeaderAwaitsReplicasWhoseStatusHasNotArrived`. Each fails without the fix.

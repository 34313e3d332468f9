# Checks that had been relaxed or deleted, and a split of two against two

A model went through the open rows of [the review of replaced tests](review-of-replaced-tests.md), and two more deleted tests.

| Check | State |
|---|---|
| The growth of the leader's work in `TestTwiceTheSustainableRate` | Restored, beside the absolute limit. It passes 20 of 20 seeds. |
| Overdue deadlines in the first 1.65 s of a term | Another change has narrowed it to the transactions that an entry names, and that have a pending fetch. |
| The checks of delayed aborts asked the state machine | Each unresolved request that justifies a delay now needs a claim or a lost attempt in the log's commands. They still read the answered requests, and what a cancellation awaits. |
| A restored wait with a rejected message | **Still relaxed.** Its repetition has what remains of the timeout by its home's clock, so the earlier check would need a change of the engine. `TestKnownIssueRejectionShortensADelayedWait` shows the difference. The granting owner could keep its timeout, but the other owners of a `Select` have released their waits by then. |
| `TestTwoEquallyAlteredReplicasAreRebuiltAtVersion4` | Its subject, the raise of a version in the log, is gone. `TestTwoEquallyAlteredFollowersRaiseAnAlarmAndRecover` covers equal damage of followers. |
| `TestFailedDatabaseRestartsReplica` | Its subject, the history's Pebble databases, is gone (e10e4b62). `TestDamagedIndexRestartsReplica` covers the restart. |
| `TestLastingScanOfFetchesLimitsStarts` | It tested a gauge that is gone (982ac2ee). `TestInheritedFetchesToAFailingEndpointRefuseNoStart` requires the opposite on purpose. |
| `TestWakeUpYieldsToRecoveringPeerDespiteFastCommits` | It tested a budget that is gone (982ac2ee). `TestFollowersCatchUpDuringAWakeUp` has two followers return during one. |

Simulator seeds 910041 and 910392 once failed `checkOrderAfterRestore`, on a build that was not recorded. They pass on 5a614832, dfaf4a25, 17d5761d, 77149470 and later, so the cause is unknown.

**Two against two.** By reading, such a split of the state hashes raised no alarm, because each replica has a peer that confirms its hash. That is ruled out: the leader logs the hash of its pair, and
the other two raise `diverged` at that entry. In an idle simulated group that took under 2 s. If the leader's pair is the damaged one, the intact replicas raise the alarm and the damage wins, which
guarantee 3 excludes as identical damage on two replicas.

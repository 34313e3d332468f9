# A cancellation overtook the message of a reported commit

Found by an independent tester, a model.

**Symptom.** With 20 ms between groups, 60 of 60 receivers were cancelled although `Wait` had already reported their sender's commit.

**Cause.** The gate ignored a prepared message in the receiver's group, whose decision was in transit.

**Fix.** It waits for the fences on the awaited keys, within its 2 s. Fences that appear after its barriers have passed do not count, so a busy key does not prolong the wait.

**Cost.** Up to 2 s if the sender's group is unreachable. The check ignores filters.

**Test.** `TestCancellationFollowsMessageOfReportedCommit` failed before the fix.

**Still open.** A third group that owns the channel's key answers a barrier without waiting for that decision (`TestKnownIssueCancellationOvertakesCommitAcrossThreeGroups`).
Reads and retention share the barrier, so delaying its answer would spread the sender's outage to them. A separate message between groups was not attempted.

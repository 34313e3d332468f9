# A cancellation overtook the message of a reported commit

Found by an independent tester, a model.

**Symptom.** With 20 ms between groups, 60 of 60 receivers were cancelled although `Wait` had already reported their sender's commit.

**Cause.** The gate ignored a prepared message in the receiver's group, whose decision was in transit.

**Fix.** It waits for the fences on the awaited keys, within its 2 s. Fences that appear after its barriers have passed do not count, so a busy key does not prolong the wait.

**Cost.** Up to 2 s if the sender's group is unreachable. The check ignores filters.

**Test.** `TestCancellationFollowsMessageOfReportedCommit` failed before the fix.

**Three groups.** A third group that owned the channel's key answered a barrier without waiting for that decision. Reads and retention share the barrier, so delaying
its answer would spread the sender's outage to them. One flag per answer would delay every cancellation by 2 s while any message is prepared.
From format version 4, a group with [cancellation requests](cancellation-lost-with-its-leader.md) instead asks the owner to name the waiters that a prepared message may reach,
with the age of that message. The gate repeats the barrier for those transactions, unless the message is younger than the request. The same test failed before for a channel in group 2.

**Many waiters.** One barrier visits at most 2,048 fences and waiters, and 32 waiters per message, so a cancellation overtook the message of a waiter beyond those.
An owner that reaches a bound now sends one report that stands for all waiters. Only then can unrelated cancellations wait, for up to 2 s.
`TestCancellationFollowsPreparedMessageWithManyWaiters` failed before. No test reaches the bound of 2,048.

# A wait missed a message that expired during a short outage

**Found by** a review, by a model: [the proof](limits-without-a-fix.md) excluded only unbounded delays.

**Symptom.** A transaction began to wait within a message's TTL while the key's group was paused or cut off. It timed out.

**Cause.** [A wait begins at its owner](owner-decides-waits.md), which had deleted the message.

**Fix.** A request carries the latest time at which it can have been issued. The owner adds 1.2 s for the clocks, and judges the TTL by that time if it has passed. It keeps a copy of each expired message for a minute from its removal, and
lists it again for such a wait. An outage of the owner itself is covered at any length, because the removal follows it.

[The earlier form](delayed-wait-misses-message.md) kept such messages in the buffer until a barrier, and so needed an index, refusals and an eviction. The copies are a separate table of at most 8 MiB, which nothing else reads.

**Wrong guess.** The home's log time seemed enough as the time of issue. With groups that differ by seconds, the comparison with the reference model then failed for topics: a slow home had deleted a copy that its own later wait was entitled to.
The time now includes the hybrid logical clock, so it follows everything that the home has learned. The 200 seeds agree.

**What remains.** The last 1.2 s of a TTL, longer delays, evicted copies, and a move or an upgrade during the delay. A home whose majority of clocks is more than 1.2 s behind, which the fault model excludes, can get a message late by the rest, until it hears from the owner.

**Cost.** Nine bytes per wait on another group's key, and one copy per expiry. Neither was measured.

**Tests.** `TestWaitGetsAMessageThatExpiresDuringAnOutageOfItsGroup` on real processes, `TestDelayedWaitReceivesAMessageThatExpiredAfterItsIssue` and `TestRandomWaitsAgreeWithTheReferenceModel`. The engine's check for leaks now waits for that minute too.

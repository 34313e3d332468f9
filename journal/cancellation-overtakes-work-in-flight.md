# A cancellation overtook a message in transit or a request in flight

Found by the author of the [cancellation gate](cancellation-behind-backlog.md) and by an independent check of it, both models.

**Symptom.** A cancellation aborted a contract whose proof another group had already acknowledged, or whose proof had led to a fetch that was still in flight.

**Cause.** The gate knew only the home's queues. It waited for a request only after it had already delayed the cancellation for another reason.

**Fix.** From format version 4, the home sends a barrier to each other owner of a key on which the transaction waits. Streams are ordered, so every answer that the owner
has sent arrives first. One barrier serves all waiting cancellations. The first attempt also waits for another group's answer, and for a fetch if the transaction has received a message.
Waiting for every fetch was rejected: a cancellation would no longer stop a series of payments.

**Cost.** One round trip between the groups for such a cancellation, and up to 2 s for a slow endpoint or an unreachable group. An owner whose barrier is 2 s old delays no further cancellation.

**Tests.** `TestCancellationFollowsMessageOfOtherGroup` and `TestFirstCancellationWaitsForRequestInFlight`, which failed before as known issues,
`TestUnreachableOwnerDelaysOnlyTheFirstCancellation` and `TestCancellationWaitsOnlyForFetchThatFollowsMessage`.

**Still open.** The cancellation wins after 2 s or 16 steps (`TestKnownIssueCancellationOvertakesLongDelayedMessage`). Some bound is necessary: the home sees the same
for a silent owner with a message and without one, for a slow endpoint and a hung one, and for a long program and a loop, and an operator must be able to cancel the second of each pair.
A barrier also passes an answer that the owner has deferred for its budget, as in a mass wake-up. That was not attempted.

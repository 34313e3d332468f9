# A cancelled waiter with a failed request gets its lock

Found by an independent check of [the wait for remote locks](unawaited-branch-lets-cancellation-overtake-message.md#a-lock-in-another-group), by a model. That change introduced it.

**Symptom.** After a message, one branch's idempotent request gets a 503, and another branch waits for a contended lock of another group. One batch cancels the waiter and then the holder.
On real processes, the waiter got the lock in 10 of 10 runs of each of two programs. One sent a new payment and ended with `cancelled`. The other disabled cancellation, sent a non-idempotent debit and committed.
Without the 503, and before the change, all were cancelled without a further request.

**Cause.** The leader does not wait for the failed request, only for the lock's barrier. `mayHaveAwaitedWork` counts every exempt fetch, so `cancelAtContendedLock` lets the grant pass.

**Fix.** As the check proposed, `ListAwaitedLockOwners` returns nothing while a fetch is pending that is not suspendable.
That alone caused a new bug: after the reply, the gate requested no barrier unless the step issued an operation, so the cancellation overtook a grant in transit.
The gate now also awaits barriers when the number of owners grows. On real processes, both programs were then cancelled without a further request in 10 of 10 runs.

**Tests.** `TestCancelledWaiterWithFailedRequestGetsNoLock` failed before. `TestCancelledWaiterWithFailedRequestSendsNoPayment` is the check's own case.
`TestCancellationWaitsForRemoteLockAfterReplyToOtherBranch` failed with the first half of the fix. `TestContendedLockDoesNotEndWaitForMessageInTransit` fails without `mayHaveAwaitedWork`.
The simulator's checker had accepted any unanswered remote lock as the cause of `cancelled`. The request must now have reached its owner, and another transaction must have requested the lock, unless the owner had a format version below 4.

**Still open.** Beside a failing request, a cancellation again overtakes a free remote lock (`TestKnownIssueFailedRequestLetsCancellationOvertakeRemoteLock`).
`Apply` cannot tell a failed request from one in flight, because most failures are not logged. Of the two behaviors, this one sends nothing, and gives the caller the abort that it asked for.

# A cancelled waiter gets its lock while the cancellation waits for another branch

Found by an independent check of [the added internal waits](cancellation-overtakes-internal-waits.md), by a model. It is partly fixed.

**Symptom.** One batch cancels a waiter and then the holder of its lock, which is in their home group. The waiter gets the lock.
One program then sends a payment and ends with `cancelled`. Another disables cancellation and sends a non-idempotent debit. The table counts the requests on real processes.

| The waiter's other branch | Before the added waits | With them |
|---|---|---|
| `Get` behind the prepared credit of a paused group | 0 of 20 | 20 of 20 |
| `Select` whose timeout a paused group must confirm | 0 of 20 | 20 of 20 |
| `Get` of a busy counter every 20 ms, no fault | 20 of 80 | 47 of 80 |
| `Select` on an idle key of another group, no fault | 20 of 20 | 20 of 20 |
| `Get` that has returned | 0 of 20 | 0 of 20 |

**Cause.** The gate delays the waiter's cancellation and admits the holder's. `cancelAtContendedLock` ignores locks of the home group, and any lock while `mayHaveAwaitedWork` holds.

**Possible fix, not built.** Treat a contended lock whose release follows the cancellation request like a late message: exempt no later request, and complete the cancellation at `DisableCancellation`.

**Partial fix.** `AwaitsInternalAnswer` omits the added waits for local reads, local reservations and due timeouts while a lock of the home group is pending.
`Apply` is unaffected, because `cancelAtContendedLock` does nothing beside such a lock. The wait for a queued step or for another group still lets the waiter get its lock,
and [the wait for slow steps](cancellation-overtakes-slow-step.md) lengthened that window until it was undone.

**Cost.** Beside such a lock, a cancellation again overtakes a message during those waits. Of the two behaviors, this one sends nothing, and gives the caller the abort that it asked for.

**Tests.** `TestCancelledWaiterWithBlockedLocalReadGetsNoLock` is the check's own case, which showed the bug before.
`TestKnownIssueCancelledWaiterWithRemoteReceiveGetsItsLock` shows the remainder, and `TestKnownIssueContendedLockLetsCancellationOvertakeLocalRead` the cost.

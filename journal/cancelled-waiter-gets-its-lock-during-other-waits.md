# A cancelled waiter gets its lock while the cancellation waits for another branch

Found by an independent check of [the added internal waits](cancellation-overtakes-internal-waits.md), by a model. It is open.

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

**Tests.** `TestKnownIssueCancelledWaiterWithBlockedReadGetsItsLock` and `TestKnownIssueCancelledWaiterWithRemoteReceiveGetsItsLock`.

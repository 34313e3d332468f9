# An unawaited branch let a cancellation overtake a message

Found by an independent check of [the previous fix](cancellation-suspension-changes-outcome.md#races-that-remained), by a model. It was a regression of that fix.

**Symptom.** After a message and a debit, a program issued a notification in a branch, took a free lock and returned. A cancellation that followed the message aborted it.

**Cause.** Every answer to a lock counted as winning a race against the suspended notification.

**Fix.** From format version 4, the owner sets a bit in the existing flags of `ANSWER` if it grants the lock without a wait. Like a read or a reservation, that answer does not count.
An answer without the bit, as from an owner with version 3, still counts.

**Test.** `TestCancellationFollowsMessageWithUncontendedLock` failed before. `TestSuspendedRequestLosesNoRaceAgainstLock` covers the contended lock.

## A lock in another group

The first version of the test above found it. It needs no branch or suspension.

**Symptom.** A cancellation aborted a transaction whose earlier message had led to a free lock of another group.

**Cause.** The leader waited for another group's reads and reservations, but not for its locks.

| Failed attempt | Result |
|---|---|
| Add locks to `awaitsAnswer` | The home group does not know whether the lock is contended, so cancelling any remote waiter would take 2 s. |
| Only wait for a barrier from the owner | A holder and its waiter were cancelled together. The waiter got the lock before the barrier, and committed (`TestWaiterThatIsCancelledWithItsHolderDoesNotCommit`). |

**Fix.** From format version 4, a transaction that has received a message waits for that barrier. `Apply` completes the request at the answer to a contended remote lock,
unless the cancellation may wait for other work. The leader used to admit a cancellation in that state. The simulator's checker accepts this cause of `cancelled`.
Neither rule applies while a restore holds the timers, because a restored request must not abort what the source has committed.

**Cost.** Cancelling such a waiter takes one round trip between the groups, or up to 2 s for the first cancellations after the owner has become unreachable.

**Test.** `TestCancellationFollowsMessageWithRemoteLock` failed before.

## Still open

**A failing request in another branch** (`TestKnownIssueFailingRequestLetsCancellationOvertakeMessage`). When the other branch wins the race, the group has three options,
and each breaks a [property](cancellation-overtakes-requests-in-flight.md#retries-during-the-wait). The first two were tried, and both made that transaction commit.

| Option | Result |
|---|---|
| Keep retrying the failed request | Three more attempts of a payment left, and the cancellation succeeded (`TestRequestThatFailedBeforeCancellationIsNotRetried`). |
| Suspend it, and let a reply win | A program failed because of the suspension (`TestSuspendedRequestLosesNoRace`). Limiting this to failed requests has the same defect, since the retry might have won. |
| Suspend it, and cancel | The present behavior. It sends nothing, and the caller gets the abort that it asked for. |

The record does not name branches, so an unawaited branch and the loser of a race look the same.

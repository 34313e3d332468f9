# An unawaited branch let a cancellation overtake a message

Found by an independent check of [the previous fix](cancellation-suspension-changes-outcome.md#races-that-remained), by a model. It was a regression of that fix.

**Symptom.** After a message and a debit, a program issued a notification in a branch, took a free lock and returned. A cancellation that followed the message aborted it.

**Cause.** Every answer to a lock counted as winning a race against the suspended notification.

**Fix.** From format version 4, the owner sets a bit in the existing flags of `ANSWER` if it grants the lock without a wait. Like a read or a reservation, that answer does not count.
An answer without the bit, as from an owner with version 3, still counts.

**Test.** `TestCancellationFollowsMessageWithUncontendedLock` failed before. `TestSuspendedRequestLosesNoRaceAgainstLock` covers the contended lock.

## Still open

**A failing request in another branch** (`TestKnownIssueFailingRequestLetsCancellationOvertakeMessage`). The record does not name branches, so an unawaited branch and the loser of a race look the same.
Ignoring a request that has already failed was rejected without an attempt: its suspended retry might have won, so the other branch's result would commit because of a refused cancellation.
After `DisableCancellation`, the delayed retry could likewise cause an abort. The log also does not record every failed attempt.

**A lock in another group** (`TestKnownIssueRemoteLockLetsCancellationOvertakeMessage`). The first version of the test above found it. It needs no branch or suspension:
the leader waits for another group's reads and reservations, but not for its locks. Adding locks to `awaitsAnswer` made that version pass, but was not kept.
The home group does not know whether the lock is contended, so cancelling any remote waiter would take 2 s. If a holder and its waiters were cancelled together,
the waiters could get the lock and commit. A wait for a barrier has the second defect too.

# A migration during a payment let an undecodable reply abort

**Found by** an independent test, by a model.

**Symptom.** A transaction migrated to a release without `AllowAbort` while its payment was in flight. The reply did not decode, the program got that error, and it aborted.

**Cause.** The leader decides at the claim whether a worker checks the reply.

**Fix.** Such a migration is refused until the attempt has ended, both by the leader and by `Apply`.

**Rejected.** Checking every reply with effects would cost each program with `AllowAbort` a task, and its replies would wait for a worker.

**The reply type.** A second test migrated waiting payments from the reply type `struct{}` to a receipt. The node still skipped its checks for them, so the new code took a job's 202, a 206 and Latin-1 text as results.
A recorded reply has skipped them for good, so both a pending and a recorded fetch now keep `struct{}` (`TestMigrationKeepsTheEmptyReplyType`). A target of an earlier SDK does not report the type of a pending one.

A third test recorded such a reply while another branch held the transaction, so that the source never read it. The choice now says that it is unchecked, at three bytes per reply of that type.

**An unread reply.** A fourth test recorded an undecodable reply under `AllowAbort` during a pause. A target without that call got the error, and aborted. That was left at first, because the source would abort too.
But the target may handle errors on the promise that this one never occurs. The migration is now refused if an unread answer is lost or the target cannot decode it (`TestMigrationDoesNotRemoveAllowAbortBeforeAnUnusableReplyIsRead`).
Refusing for every unread reply would have kept a held transaction from its correction.

**A stricter type during the check.** A migration between the check of a reply and its entry had the same effect. It was found by reading, and reproduced with a `Validate` that blocks in the source.
The leader now repeats a check that has overlapped a migration of its transaction (`TestMigrationDuringTheCheckOfAReplyRepeatsThatCheck`). Refusing every migration during a payment would have made most migrations under load fail.

**Test.** `TestMigrationDoesNotRemoveAllowAbortDuringAPayment`, on real processes.

# A free remote lock lets a cancellation overtake a buffered message

Found by an independent check of the core, by a model. It is open.

**Symptom.** A client sends a message, starts a program that locks a free key of another group and then receives that message, and cancels it.
Each call follows the previous acknowledgment. On real processes, 98 and 100 of 100 such transactions ended with `cancelled`.

**Cause.** `ListAwaitedLockOwners` returns nothing until the record has a message, so the gate sends no barrier to the lock's owner.

**Failed attempt.** Commit `c6efb774` awaited those locks also before the first message, and none of 100 cancellations overtook. An independent check, by a model, found that
events during that wait let transactions pay and commit: 82 of 90 that were cancelled together with a lock's holder, against 2 of 45 before. The commit was undone.

The same check showed that this already happens after a first message, in 29 of 30 runs. That is open, and `TestKnownIssueCancelledTransactionTakesTheLockOfACancelledHolder` shows it.

**Test.** `TestKnownIssueRemoteLockLetsCancellationOvertakeBufferedMessage`.

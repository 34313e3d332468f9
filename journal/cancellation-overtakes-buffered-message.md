# A free remote lock lets a cancellation overtake a buffered message

Found by an independent check of the core, by a model. It is open.

**Symptom.** A client sends a message, starts a program that locks a free key of another group and then receives that message, and cancels it.
Each call follows the previous acknowledgment. On real processes, 98 and 100 of 100 such transactions ended with `cancelled`.

**Cause.** `ListAwaitedLockOwners` returns nothing until the record has a message, so the gate sends no barrier to the lock's owner.

**Test.** `TestKnownIssueRemoteLockLetsCancellationOvertakeBufferedMessage`.

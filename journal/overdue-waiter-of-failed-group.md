# An overdue waiter of a failed group gets messages and locks

Found by an independent check of the core, by a model. It is open.

**Symptom.** Two transactions with a deadline of 2 s wait for a message and a lock of another group. Their group loses its majority. 6 s after the deadline, the lock is released and a message is sent.
Both went to the overdue transactions, and a transaction of the healthy group timed out on both, in 2 of 2 runs on real processes.

**Cause.** A request carries only its operation's timeout, so the owner does not know the deadline.

**Failed attempt.** Commit `db5b8be0` limited a request's timeout time to the deadline plus 1.2 s. An independent check, by a model, found no regression, but tried no wrong clocks.
In a test of the engine with an owner that was 30 s ahead, a plain `Receive` then missed a timely message and aborted. The commit was undone, and `TestFastClockOfAnOwnerShortensNoDeadline` keeps that case.

**Test.** `TestKnownIssueOverdueWaiterOfAFailedGroupGetsMessagesAndLocks`.

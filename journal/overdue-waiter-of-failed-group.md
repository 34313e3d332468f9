# An overdue waiter of a failed group gets messages and locks

Found by an independent check of the core, by a model. It is open.

**Symptom.** Two transactions with a deadline of 2 s wait for a message and a lock of another group. Their group loses its majority. 6 s after the deadline, the lock is released and a message is sent.
Both went to the overdue transactions, and a transaction of the healthy group timed out on both, in 2 of 2 runs on real processes.

**Cause.** A request carries only its operation's timeout, so the owner does not know the deadline.

**Test.** `TestKnownIssueOverdueWaiterOfAFailedGroupGetsMessagesAndLocks`.

# An overdue waiter of a failed group gets messages and locks

Found by an independent check of the core, by a model. It is fixed for explicit deadlines.

**Symptom.** Two transactions with a deadline of 2 s wait for a message and a lock of another group. Their group loses its majority. 6 s after the deadline, the lock is released and a message is sent.
Both went to the overdue transactions, and a transaction of the healthy group timed out on both, in 2 of 2 runs on real processes.

**Cause.** A request carried only its operation's timeout, so the owner did not know the deadline.

**Fix.** From format version 4, the timeout time of a request to another group is at most the deadline plus 1.2 s, the largest skew between correct clocks.
The home group still decides the abort.

**Limits.** A grant before that time stays with the transaction until its group returns. A default deadline is no bound, because a later wait can extend it.
Neither is the deadline of a wait that is in a restored backup or begins while a restore holds the timers, because that transaction can commit after its deadline.

**Cost.** A remote `Receive` with an explicit deadline has a timeout time in its request and in its hold.

**Tests.** `TestOverdueWaiterOfAFailedGroupGetsNoMessageOrLock` failed before. `TestRemoteWaiterIsGrantedJustBeforeItsDeadline` covers the boundary.

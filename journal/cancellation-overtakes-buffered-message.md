# A free remote lock lets a cancellation overtake a buffered message

Found by an independent check of the core, by a model. It is fixed for a transaction that waits only for locks.

**Symptom.** A client sends a message, starts a program that locks a free key of another group and then receives that message, and cancels it.
Each call follows the previous acknowledgment. On real processes, 98 and 100 of 100 such transactions ended with `cancelled`.

**Cause.** `ListAwaitedLockOwners` returned nothing until the record had a message, so the gate sent no barrier to the lock's owner.

**Fix.** It also returns the owners if all pending operations are locks of other groups. `cancelAtContendedLock` uses the same function, so a waiter that is cancelled with its holder still gets no lock.
Both take effect from format version 4.

**Cost.** Cancelling such a transaction takes one round trip between the groups, or up to 2 s for the first cancellations after the owner has become unreachable.
The group cannot know which key the program will ask for, so it also waits if no message is buffered. The program can commit meanwhile.

**Tests.** `TestCancellationFollowsBufferedMessageAfterRemoteLocks` failed before. `TestLockWaiterWithoutMessageIsCancelledWithItsHolder` and `TestCancellationOfLockWaiterWithoutMessageEnds` cover contended locks and an unreachable owner.

**Still open.** Beside another pending operation, the cancellation wins as before (`TestKnownIssueRemoteLockLetsCancellationOvertakeBufferedMessage`).
Waiting there was not tried, because beside a fetch such a wait has [let a cancelled waiter get its lock](cancelled-waiter-gets-its-lock.md).

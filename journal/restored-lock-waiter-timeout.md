# A restored waiter got a lock after its timeout

A regression of [the suspended waits](waits-during-a-restore.md), found by an independent check of restores, by a model.

**Symptom.** The waiter's home group became unreachable after the restore. The waiter got the lock minutes after its timeout, and later transactions aborted with `lock_timeout`.

**Cause.** The restore cleared the timeout time at the lock's owner, and nothing set it again.

**Fix.** Each suspended wait for another group's lock has a timer that is due at the resumption, so the work stays within the timer budget. It sends `LOCK_TIMEOUT`, and the owner
treats the waiter like any other from then on. The message has the number of the restore, because one in the outbox of a backup is void after the next restore. A request for a
lock has that number too, so that an owner which resumes later than the home group keeps its timeout.

**Rejected without being built.** The owner could count the duration from its own resumption. If the home group resumes later, that drops waiters whose timeout has not begun.
Requesting the lock again would change their order.

**Tests.** `TestRestoredWaiterOfAnUnreachableGroupGetsNoLockAfterItsTimeout` failed in all ten orders of events. `TestRestoredWaiterOfAnUnreachableGroupGetsTheLockBeforeItsTimeout`
checks that no wait ends early.

**What cannot be fixed.** If no message of the home group has arrived since its resumption, the owner has the same input as if that group were still in `timers_held`. In that case the
waiter is first in the queue and has its whole timeout left, so it must get the lock. See `TestKnownIssueWaiterOfAGroupThatResumesInAPartitionGetsTheLockAfterItsTimeout`.

**Cost.** A timer and a message for each such wait, and 2 bytes in each remote lock request of a restored cluster. Format version 4 has one more kind of message and of timer.

# A delayed request timed out on a lock that had been free

**Found by** an independent check of lock timeouts, by a model.

**Symptom.** A request from another group arrived late and got `lock_timeout`, although the lock was first taken after its timeout.

**Cause.** The owner kept only the time of the last release, and assumed that the lock had been held until then.

**Fix.** It also keeps the time of the first grant, and the longest later interval without a holder.

**Cost.** Three more times in the state of a lock, and one more write of that state when a free lock is granted.

**Test.** `TestDelayedRequestGetsALockThatWasTakenOnlyAfterItsTimeout`.

**Later.** A shorter idle interval was still missed, so [the intervals of holds](delayed-lock-requests.md) replaced these times.

# A slow step lets a cancelled waiter get its lock

Found by an independent check of [the wait for slow steps](cancellation-overtakes-slow-step.md), by a model. That change introduced it.

**Symptom.** One branch waits for a lock of the home group. Another computes for about 550 ms after a sleep. During that step, one batch cancels the waiter and then the holder.
On real processes with busy cores, the waiter got the lock and sent a request in 16 of 24 cases. Eight sent a non-idempotent debit and committed, and eight sent a payment and ended with `cancelled`.
Before the change, all 24 were cancelled without a request. The debit's program receives no message at all.

**Cause.** The gate awaits every slow step, whether or not a message enabled it, and admits the holder's cancellation meanwhile.
That extends [the known window](cancelled-waiter-gets-its-lock-during-other-waits.md) from about 250 ms to over 3 s.

**Fix.** The wait for slow steps was undone.

**Test.** `TestCancelledWaiterWithSlowStepGetsNoLock` fails with that wait.

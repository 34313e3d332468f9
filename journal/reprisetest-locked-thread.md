# reprisetest crashed on a goroutine that is locked to its thread

**Found by** a review, by a model, as a lead without a test.

**Symptom.** A test that called `runtime.LockOSThread` ended with `fatal error: coro: OS thread locking must match locking at coroutine creation`.

**Cause.** The runtime pools coroutines. One that was created under the lock was later used without it.

**Fix.** `reprisetest` executes each task on a new goroutine.

**Test.** `TestCallerMayLockItsThread` crashes without the fix.

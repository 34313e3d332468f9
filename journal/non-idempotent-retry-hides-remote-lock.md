# A non-idempotent retry lets a cancellation overtake a remote lock

Found by an independent check of [the fix for cancelled waiters](cancelled-waiter-gets-its-lock.md), by a model. That fix introduced it. It is open.

**Symptom.** The non-idempotent request of an unawaited branch gets one 429, and its retry is in flight. A message leads to two free locks of another group and a commit. `Cancel` follows that message.
On real processes, 20 of 20 transactions were cancelled. Without the 429, and before that fix, all committed.

**Cause.** The retry is claimed, so `ListAwaitedLockOwners` returns nothing. `isFetchStopped` counts every retry after a failure as stopped, so the gate awaits neither the lock nor the reply.

**Possible fix, not built.** Await a claimed attempt in flight, as for the first one.
From the code, that trades this bug for a worse one: during the added wait, a cancelled waiter could get the lock of a cancelled holder and send a payment.

**Test.** `TestKnownIssueNonIdempotentRetryLetsCancellationOvertakeRemoteLock`.

# A lock outlasts the report of its holder's commit

**Found by** an independent check of the core on real processes, by a model.

**Symptom.** A link failed between the report of a commit and the arrival of its COMMIT at a lock's owner. A later waiter there got `ErrLockTimeout`.

**Cause.** A lock timeout treats a prepared holder like an open one.

**Still open.** `TestKnownIssueLockOfAReportedCommitCausesATimeout`. No fix was attempted, because each conflicts with the promise that
[a group without a majority affects only its own transactions](../docs/guarantees.md#5-no-majority-no-progress).

Let T have its home in group 0, and be prepared with a lock in group 1. U lies wholly in group 1 and waits for that lock. Group 0 becomes unreachable, in one of two runs:

1. It has committed T and reported that. U should get the lock, and T's value.
2. It has lost its majority before deciding. T holds the lock, and U should get `ErrLockTimeout` on time.

Group 1 has the same log in both runs for as long as the outage lasts, so it must act alike:

| Action | Result |
|---|---|
| Grant the lock | In run 2 the lock has two holders, and U either reads a value that may be aborted or loses T's update. |
| Confirm the timeout only after a barrier to group 0 | In run 2, U waits for the whole outage with its other locks, and aborts with `deadline`. [Deferred message timeouts](deferred-timeouts-never-fire.md) showed that on real processes. |
| Confirm it after a bounded wait | Run 1 still fails in any longer outage, such as the reported one: 8 s, with a timeout of 3 s. This equals a longer `WithLockTimeout`. |

The timeout is kept, because it changes no data, and the program can retry.

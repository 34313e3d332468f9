# A restore ran out the timeouts of waits that it had delayed

Found by an independent check of [the previous fix](overdue-held-requests.md), by a model.

| Symptom | Cause |
|---|---|
| 19 of 20 paid contracts aborted with `lock_timeout` when the timers started. | The holder of the lock slept. Its sleep could not end in `timers_held`, while the timeouts of its waiters elapsed. |
| `resume --abort-overdue` was never accepted with a poller and a periodic program. | It required an idle cluster. |
| By reading: a stall of over 1 s between groups passed that check. | No sample shows that a cluster is idle. |

**Fix.** A wait for a lock or a message stores a duration that counts from the resumption of the timers. Its hold at the key's owner has no timeout time, and the home group
compares the time of each answer, as it already did for holds of format version 2. The idle check is deleted. `resume` still refuses in two states that need no sampling: a request
is held while something is overdue, or a transaction past its deadline waits for a lock.

Tests: `TestLockTimeoutExcludesTheTimeForWhichTimersAreHeld`, `TestMessageTimeoutCountsFromTheResumption`, `TestLockWaiterIsActiveOnlyPastItsDeadline` and
`TestOnlyAHeldRequestOfAnotherTransactionBlocksTheTimers`.

**Options that were rejected without being built.**

- Rewriting all timers at the resumption is unbounded work in one entry, and the owners would need the new times before their own timers fire.
- Giving every wait of the backup its whole remaining time postpones a delivery timeout of days by the age of the backup. The operator has confirmed that it may fire. Such a
  wait for a message gets at most a minute.
- Postponing deadlines changes the meaning of `--abort-overdue`.

**A failed attempt.** At first, short message waits of the backup got their remaining time in every restore. That violated the promise check's claim `restore.holds-timers`, by which
overdue timeouts fire after `resume`. They now get it only if requests may have been held.

**What remains.** A receiver can still miss the message of a delayed program if it is past its deadline, or if its wait is in the backup and either no request was held or the delay exceeds a minute
(`TestKnownIssueOverdueReceiverMissesTheMessageOfADelayedProgram`). The idle check covered the part of this in which the sender waited for a released request.

**Cost.** Timeouts fire later after a restore. `restore node` rewrites each open transaction once. A suspended lock waiter has no timer at the owner, so it can get the lock after its timeout
while its home group is unreachable, and keeps it until that group returns.

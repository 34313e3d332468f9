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
`TestHeldRequestOfAnotherTransactionBlocksTheTimers`.

**Options that were rejected without being built.**

- Rewriting all timers at the resumption is unbounded work in one entry, and the owners would need the new times before their own timers fire.
- Giving every wait of the backup its whole remaining time postpones a delivery timeout of days by the age of the backup. The operator has confirmed that it may fire. Such a
  wait for a message gets at most a minute.
- Postponing deadlines changes the meaning of `--abort-overdue`.

**A failed attempt.** At first, short message waits of the backup got their remaining time in every restore. That violated the promise check's claim `restore.holds-timers`, by which
overdue timeouts fire after `resume`. They now get it only if requests may have been held.

**What remains.** A receiver can still miss the message of a delayed program if it is past its deadline, or if its wait is in the backup and either no request was held or the delay exceeds a minute
(`TestKnownIssueOverdueReceiverMissesTheMessageOfADelayedProgram`).

**Cost.** Timeouts fire later after a restore. `restore node` rewrites each open transaction once. A suspended lock waiter has no timer at the owner, so it can get the lock after its timeout
while its home group is unreachable, and keeps it until that group returns; see [the later fix](restored-lock-waiter-timeout.md).

## Regressions

A further independent check, by a model, reproduced these on real nodes.

**A failed attempt, undone: a minimum of one minute.** 50 released requests were sent over 4.6 s, against 0.06 s in the source, and 1 or 2 receivers with a timeout of 5 s missed their
message. So new waits and lock waits got at least a minute after a hold. That also lengthened waits that are expected to time out, and gave unequal timeouts the same time. Behind a `Select`
with `After(300ms)`, a repeated proof expired and 20 of 20 paid contracts aborted; 19 of 20 got `lock_timeout`. See `TestShortResumedTimeoutDoesNotDelayASender` and
`TestShortResumedTimeoutEndsBeforeARepeatedMessageExpires`.

**`resume` ignored released requests.** 10 of 10 receivers aborted with `deadline` while their senders waited 4 s for the bank. The deleted idle check had refused that, and two cases of its
test were deleted with it. Now `FetchState.precedes_release` marks a fetch of the backup, or one that is issued during a hold. While something is overdue, `resume` refuses until those have
their replies. A poller's later requests have no mark. The second status read is back, but refuses only for a falling count. This also covers the receivers of 5 s, if any is overdue. See
`TestReleasedRequestIsDelayedUntilItsReply` and `TestResumeStartsNoTimersWhileOverdueTransactionsMayWaitForAnother`. Step 9 takes a second longer, and needs the override if a released
request gets no reply.

| Still open | Reason | Test |
|---|---|---|
| A sender's later requests do not delay `resume`. | They look like those of a poller. | `TestKnownIssueResumeIgnoresTheSecondRequestOfASender` |

**A failed attempt: counting a sender's later requests.** `hasDelayedRequest` ignored `precedes_release`. The known issue disappeared, but both cases of `TestReleasedRequestIsDelayedUntilItsReply`
with a request after the release failed. A poller would block step 9 again, so it was not kept. The state does not show whether a program will send a message after its request, or poll for ever.

Later fixes cover [released requests](released-request-outlasts-a-wait.md), [an unreachable waiter](restored-lock-waiter-timeout.md) and [an interrupted `resume`](interrupted-resume.md).

# An interrupted resume timed out lock waiters

Found by an independent check of restores, by a model; see [the suspended waits](waits-during-a-restore.md).

**Symptom.** Step 9 of a restore reached one group. Its waiters got `ErrLockTimeout`, because the holder's sleep could not end in the other.

**Cause.** Only the command connected the groups' resumptions.

**Fix.** A group that starts its timers sends `RESUMED` to the others, with a hash of the operator's decisions. A receiver in `timers_held` with the same hash stores a flag, and its
leader proposes an ordinary resumption at the next tick. A further restore voids the message.

| Rejected without being built | Reason |
|---|---|
| Count the timeouts from the last group's resumption | One group that is down would lengthen the short waits of all others. A minimum of one minute was undone for that effect. |
| Follow whatever the decisions are | If the command also replaced `send` by `hold` or `unknown`, the receiver would wake its sleeping transactions under `send`. |
| Send the decisions along | A delayed message would replace a later decision in the receiver. |

**Tests.** `TestInterruptedResumeStartsTheTimersOfAllGroups` timed out on real nodes without the fix. See also `TestInterruptedResumeTimesOutNoLockWaiter` and
`TestResumptionIsNotDueWithoutTheSameDecisions`.

**What remains.** A command that starts the timers and also ends the pause or changes a policy must still be repeated at once
(`TestKnownIssueInterruptedResumeWithNewDecisionsTimesOutLockWaiters`). The numbered steps of the manual have no such command, but its override does.

**Cost.** One message from each group to each other one. The operator cannot keep some groups in `timers_held` while others with the same decisions run.

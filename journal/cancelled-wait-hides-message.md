# A cancelled wait hides a message

**Found by** a model, during the fix of [the losing case of a Select](losing-select-case.md).

**Symptom.** A receiver times out, because the message has been granted to a wait that its home group has already cancelled.

**Cause.** Only a grant to a `Select` across groups is tentative.

**Reverted fix.** A wait was made tentative if its transaction had another pending operation, and was confirmed at its answer or at the next
step. An independent check, by a model, found three regressions, because each such grant was a fence:

- One waiting branch of an unreachable group stopped all receivers of a healthy group's key.
- A pause of a deployment prevented the confirming step, and stopped the key for the other deployments.
- 1,000 receivers with a branch took 36 s instead of 0.9 s, at one round trip per message.

Those occur in plain use, whereas the bug needs a race and resembles a receiver's abort.

**Tests.** `TestBranchOfAnUnreachableGroupDelaysNoOtherReceiver` and `TestDelayedStepOfABranchDelaysNoOtherReceiver`.

**Fix.** Under format version 4, such a grant is withdrawable instead (`withdrawable.go`). It is no fence, so every other grant proceeds, and both tests above still pass.
The owner only defers the timeout of a waiter that could receive the message, and a withdrawal returns the message to it even after its TTL. The home group confirms the first
choice since the last step at once, because the program always receives that. It confirms a later one after the next step.

**Cost.** The timeout of a matching receiver without another message is up to 1 s late. At first that had [no limit](deferred-timeouts-never-fire.md).
Each such grant costs an index item per filter term, and one message.
A timeout is also deferred if 128 seeks cannot exclude a match.

**Tests of the fix.** `TestCancelledWaitHidesNoMessage`, `TestRecordedAnswerOfACancelledWaitHidesNoMessage`, `TestCancelledSelectAcrossGroupsHidesNoMessage` and
`TestDeferredTimeoutFiresOnceTheBranchHasReceived` failed before. `TestWithdrawableGrantsDelayNoTimeoutOfAnotherFilter` and `TestGrantToASoleWaitDelaysNoTimeout` limit the cost.

**Still open.** A later message can overtake the withdrawn one (`TestKnownIssueCancelledWaitReordersItsMessage`); preventing that was the reverted fix.
A rejection hides a message in the same way (`TestKnownIssueRejectingReceiverHidesItsMessage`). Covering it would make every grant withdrawable until the next step, and was not attempted.

A withdrawal over 1 s after the grant, or after a pause or a hold, still hides the message (`TestKnownIssueLateWithdrawalHidesItsMessage`). The owner cannot know whether the grantee
will cancel its wait. Granting the message again could deliver it twice, and waiting for the answer aborted unrelated transactions.

A timeout is not deferred if the waiter's last search exceeds the budget of an entry (`TestKnownIssueLongSearchIgnoresAWithdrawableGrant`).
Each retry would repeat that search, which delays all later receivers of the key. No fix was attempted.

# A cancelled wait hides a message

**Found by** a model, during the fix of [the losing case of a Select](losing-select-case.md).

**Symptom.** A receiver times out, because the message has been granted to a wait that its home group has already cancelled.

**Cause.** Only a grant to a `Select` across groups is tentative.

**Reverted fix.** A wait was made tentative if its transaction had another pending operation, and was confirmed at its answer or at the next
step. An independent check, by a model, found three regressions, because each such grant was a fence:

- One waiting branch of an unreachable group stopped all receivers of a healthy group's key.
- A pause of a deployment prevented the confirming step, and stopped the key for the other deployments.
- 1,000 receivers with a branch took 36 s instead of 0.9 s, at one round trip per message.

Those occur in plain use, whereas the bug needs a race and resembles a receiver's abort. Delaying only timeouts was not tried: a receiver without
another message would still miss its timeout throughout an outage or a pause.

**Tests.** `TestBranchOfAnUnreachableGroupDelaysNoOtherReceiver` and `TestDelayedStepOfABranchDelaysNoOtherReceiver`.

**Still open.** `TestKnownIssueCancelledWaitHidesItsMessage` and `TestKnownIssueRecordedAnswerOfACancelledWaitHidesItsMessage`.

# A cancelled wait hid a message

**Found by** a model, during the fix of [the losing case of a Select](losing-select-case.md).

**Symptom.** A receiver timed out, because the message had been granted to a wait that its home group had already cancelled.

**Cause.** Only a grant to a `Select` across groups was tentative.

**Fix.** Only a step cancels a wait, and only another operation's choice leads to a step. A wait is therefore tentative if its transaction has
another pending operation. The home group confirms it when it records the answer, or after the next step if an earlier choice awaits that step.
A paused or held transaction confirms at once, so that it delays no other receiver.

**Cost.** One more message between groups for such a wait. Branches that compete for one key of another group get one message per round trip.

**Tests.** `TestCancelledWaitHidesNoMessage` and `TestRecordedAnswerOfACancelledWaitHidesNoMessage`.

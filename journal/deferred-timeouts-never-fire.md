# Deferred timeouts never fired, and saturated their group

**Found by** an independent check of the fixes for waits on real processes, by a model. Both are regressions of [withdrawable grants](cancelled-wait-hides-message.md).

**Symptom.** One message was granted to a branch of a transaction whose group was down, whose deployment was paused or which was held. Every later receiver of the key
missed its timeout and aborted with `deadline`. With 300,000 of them, an unrelated sleep of 10 ms took 1.5 to 3.9 s.

**Cause.** The deferral had no time limit, and each waiter was retried at least once per second. The two tests for outages and pauses gave the receiver a second message, so they missed timeouts.

**Fix.** A timer removes a grant from the index 1 s after it was made. Later receivers, polls included, are then not delayed at all. A waiter also stops 1 s after its own timeout,
which bounds successive grants and searches of over 128 seeks. Its retry intervals double, so it has at most eight retries. The home group of a held transaction or a paused deployment ends the deferral at once.
A limit for the waiter alone was rejected, because every poll would take 1 s throughout an outage.

In one run of each original case, the receiver with a timeout of 1 s committed after 1.02 s. With 300,000 receivers, the first sleep took 557 ms and the other five 18 to 27 ms.

**Cost.** One timer for each withdrawable grant, until its confirmation; its speed was not measured. A withdrawal after more than 1 s hides the message again.

**Tests.** `TestBranchOfAnUnreachableGroupDefersTimeoutsForOneSecond`, `TestSuccessiveGrantsDeferATimeoutForOneSecondInTotal`, `TestBranchOfAHeldTransactionDefersNoTimeout`,
`TestBranchOfAPausedDeploymentDefersNoTimeout` and `TestUnconfirmedGrantCausesNoLastingRetries` failed before.
`TestCancelledWaitHidesNoMessage` and `TestCancelledSelectAcrossGroupsHidesNoMessage` required the deferral after 2 s of an outage, which was this bug. They now use a timeout of 0.6 s and an outage of 0.9 s.
The long form is `TestKnownIssueLateWithdrawalHidesItsMessage`.

## A pause beyond the TTL discarded the message

**Found by** an independent check of that fix on real processes, by a model.

**Symptom.** A message was granted to a branch of a paused deployment, and its TTL ended during the pause. The next step cancelled the branch. A receiver that had waited throughout never got the message.

**Cause.** The fix ended the deferral by confirming the grant, but only an unconfirmed grant returns an expired message to the waiters.

**Fix.** The home group sends a CONFIRM_RECEIPT with `postponedReceiptTimestamp`, which only ends the deferral. The next step confirms the grant. That costs one more message per such grant.

**Test.** `TestPauseBeyondTheTTLKeepsAWithdrawnMessageForEarlierWaiters`, which fails without the fix. In one more run of each original case, the timeout of 1 s fired after 1.03 s.

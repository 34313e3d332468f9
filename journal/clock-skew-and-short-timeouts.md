# A fast clock let a timeout win against an acknowledged message

**Found by** an independent test with wrong clocks, by a model.

**Symptom.** With the owner's leader 450 ms ahead, `After(0)` won in 80 of 80 trials against a message that was acknowledged before the
receiver started.

**Cause.** The comparison allowed for 250 ms between the clocks, but two correct log times can differ by 1.2 s.

**Fix.** Under format version 4, the owner tentatively grants what it has when a request arrives, if that may have preceded the wait. The
home group accepts an answer or a publication that arrives within the timeout plus 250 ms by its own clock, which needs no other clock.

**Failed attempt.** At first the owner's grant was final. Six simulator seeds then showed delayed requests that got a message of up to 0.6 s after the
allowed time. The owner cannot tell a delay from its own fast clock, but the home group can.

The simulator's `order` check had the same mistake: seed 300243 refused a message that was accepted 28 ms before its receiver started, by an
owner whose clock was 290 ms ahead. The check now also accepts an answer that has arrived in time by the home group's clock.

**Still open.** If the owner's clock is ahead by more than 250 ms and the answer also takes more than 250 ms, the timeout wins
(`TestKnownIssueFastClockAndDelayHideAnEarlierMessage`). No exact rule exists. Let a wait with `After(0)` start at time 0 and get its answer at 2 s. In one
execution the owner's clock is 1 s ahead, it accepts the message at -0.1 s, the request takes 0.5 s and the answer 1.5 s. In another its clock is right,
it accepts the message at 0.9 s, the request takes 1.5 s and the answer 0.5 s. With the same delays for all other traffic, every clock reading in both
logs is equal. The message must win in the first and lose in the second. Sending the message's age with the answer would correct the cases in which only the
request is slow; that was not tried. Delaying every acknowledgment and commit by 950 ms, the largest skew less the margin, would protect the messages that a client
knows to be earlier, though not all earlier ones. It was rejected without a trial: every write would take a second longer, because of a fault that needs both a wrong clock and a delay.

**Tests.** `TestFastClockOfAnOwnerHidesNoEarlierMessageOrRelease`.

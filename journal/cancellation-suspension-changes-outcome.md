# A cancellation that did not take effect changed the outcome

Found by an independent tester, a model.

**Symptom.** A program sent a debit, disabled cancellation, and issued a credit with a timeout of 3 s. After one attempt to cancel during the debit,
the credit was never sent, and the transaction aborted half paid.

**Cause.** The suspension of requests outlasted `DisableCancellation`. More generally, the program could observe it until the cancellation was completed 5 s later:
through the fetch's timeout, the deadline, or a race against a sleep or a later message.

**Fix.** The leader exempts a transaction that has disabled cancellation, including fetches that are already suspended. From format version 4, `Apply` completes the
request at the moment when the suspension would decide the outcome (`engine/cancellation_suspension.go`). The next attempt within 5 s gets no `duplicate`.
Under format version 3, nothing may complete a refused attempt, so a suspension uses at most half of the fetch's remaining timeout.

| Rejected option | Reason |
|---|---|
| End the suspension with each attempt | Payments would leave between attempts. |
| Cancel as soon as a fetch is suspended | A branch that polls would let every cancellation overtake the message of another branch. |
| Stop the fetch's timer | Sleeps and the deadline would still observe the delay. |

**Cost.** The log does not show whether an idempotent request was sent. One that times out in flight while a cancellation waits therefore also ends in `cancelled`.

**Tests.** `TestDisableCancellationEndsSuspension`, `TestSuspensionCausesNoOutcomeButCancelled` and `TestRefusedCancellationOfVersion3LetsRequestPrecedeItsTimeout` failed before.

**Still open.** Under format version 3, whose `Apply` is fixed, a sleep or the deadline can still win against a suspended request
(`TestKnownIssueRefusedCancellationOfVersion3DecidesRace`).

## Races that remained

Found by an independent check of that fix, by a model.

**Symptom.** A suspended request lost a race against a reply, or against a sleep after an earlier message, and that result committed.
A program that disabled cancellation during a suspension aborted half paid, because its credit left late.

**Cause.** `Apply` listed the ways to observe the delay, and the list was incomplete. It also [guessed which fetches were suspended](cancellation-overtakes-requests-in-flight.md).

**Fix.** `DisableCancellation` completes the request whenever a fetch is suspended, since anything later could observe the delay. Replies and locks count like timers.
Cancelling at every withdrawal was rejected: a cancellation would overtake a message that races against a failing endpoint (`TestMessageBeforeCancellationWinsRaceAgainstFailingRequest`).

**Cost.** A program that issues a request and disables cancellation in a later step is now cancelled even if the delay would have been harmless.
One case of `TestDisableCancellationEndsSuspension` expected a commit there, and now expects `cancelled` with the request unsent.

**Tests.** `TestSuspendedRequestLosesNoRace` and `TestDisableCancellationDuringSuspensionCompletesRequest` failed before.

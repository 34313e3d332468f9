# A waiting cancellation let 16 idempotent payments leave

Found by an independent tester, a model. [The earlier fix](cancellation-lets-payments-leave.md) covered only non-idempotent endpoints.

**Symptom.** `Cancel` during the first of 50 idempotent payments after a message let 16 more reach the service, and then aborted the transaction.
Also, a sleep that ended in another branch let a cancellation interrupt the quote that followed a proof.

**Cause.** The gate exempted all idempotent requests, so that a proof's quote could finish. It also judged a fetch by the current record, not by the one from which it was issued.

**Fix.** A fetch job derives an `engine.MessagePhase` from its copy of the record. Only an idempotent request between a message and the first reply is exempt from the suspension.
The gate still waits for a later request that is already in flight, which may be the last payment. The suspension now outlasts the admission, because an idempotent request needs no log entry.
`Apply` is unchanged.

**Cost.** A cancellation beats a message whose handling needs a second, unsent round of requests, as in the previous release. A job scans its record once, and only during a cancellation.

**Tests.** `TestCancellationStopsSeriesOfIdempotentPayments` and `TestOtherBranchDoesNotLetCancellationOvertakeMessage` failed before as known issues.
`TestCancellationWaitsForLastPaymentInFlight` was written with the fix.

**Still open.** No fix of these was attempted.

| Test | Obstacle |
|---|---|
| `TestKnownIssueSleepOfOtherBranchLetsCancellationOvertakeMessage` | The record does not name branches, so an answer to another branch before the fetch counts. For an inherited or compacted job, a later one can count too. |
| `TestKnownIssueNewLeaderSendsRequestsDuringCancellation` | The suspension needs a log command and a field in the stored transaction. Suspending all requests after an election would delay every payment by 5 s. |
| `TestKnownIssueCancellationAfterRefusedAttemptOvertakesMessage` | The leader cannot distinguish a retry from a new call. With a barrier per attempt, [slow retries](cancellation-never-finishes.md) would need more attempts than `TestCancellationFinishesAtAnyRetryInterval` permits. |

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

**A sleep before the fetch.** A sleep of another branch that ended before the fetch was issued still let the cancellation win. The order of the choices cannot
tell the branches apart: `Now` and a fetch beside a sleep can give the same record as the three in sequence. Sleeps and timeouts therefore no longer end the work of a message.
The cost is that a cancellation also waits up to 2 s for the first round of idempotent requests after a message and a sleep.
`TestSleepOfOtherBranchDoesNotLetCancellationOvertakeMessage` failed before.

**Still open.** A reply to another branch has the same effect (`TestKnownIssueReplyToOtherBranchLetsCancellationOvertakeMessage`). Ignoring replies too would let the 16 payments
leave again, and so would ignoring those that overlap another operation, for two parallel series. Two rules were tried. Each made that transaction commit, and was not kept:

| Attempt | Result |
|---|---|
| Ignore a reply if a later operation was answered before it | A further payment of a series left beside a branch that sleeps (`TestCancellationStopsSeriesOfPaymentsBesidePollingBranch`). Three existing tests failed too. |
| Let a choice such as `Now` after the reply renew the exemption | The existing cancellation tests passed. But a series with `Now` between its 30 payments ran to its commit (`TestCancellationStopsSeriesOfPaymentsWithIntermediateSteps`). |

No rule on the record can work. Let a program start a fetch in a branch, call `Now` eight times, and fetch again. Let a second program also wait for that branch before its
second fetch. If the reply precedes the last `Now`, both have the same operations and choices. The first needs its fetch sent, and the second is a series that must stop.
The SDK would have to report which replies each fetch depends on, also through shared variables, which it cannot observe.

A leader change and a refused earlier attempt needed [a logged request](cancellation-lost-with-its-leader.md).

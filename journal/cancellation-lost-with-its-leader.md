# A new leader sent the payments of a transaction whose cancellation waited

Found by an independent tester, a model. [Suspending requests in the leader's memory](cancellation-lets-payments-leave.md) left it open.

**Symptom.** After a leader change, further non-idempotent payments left, and the retried cancellation then aborted the transaction.
Also, a cancellation reused the barrier of an earlier one that had been refused, and so overtook a message.

**Cause.** A waiting cancellation had effects (a suspension, a barrier, used-up bounds) that were neither replicated nor admitted by its answer `overloaded`.

**Fix.** From format version 4, the first attempt that has to wait logs a cancellation request and fails with `outcome_unknown`. Further attempts add nothing and get `overloaded`.
A new leader suspends the requests of these transactions before it loads any fetch. After 5 s without an attempt, the leader completes the request through the same gate.

| Option | Assessment |
|---|---|
| A field in the transaction | A new leader would have to scan all suspended transactions, and each request would decode a record. A set of transaction numbers needs neither. |
| Complete the request as soon as the gate allows | The abort would often fall between two attempts, and the caller would get `duplicate`. |
| Keep answering `overloaded` | That code promises that the write has no effect. |
| Complete a restored request during the pause | The gate does not wait for a paused program, so it would abort what the source has committed. The request waits until timers run. |

**Cost.** One more command per waiting cancellation, and one more container in the snapshots of format version 4. The error names the leader, so that routers stay with it.
The Go client of the previous release ignores that, and is redirected once per such batch.

**Tests.** `TestNewLeaderSendsNoRequestDuringCancellation` (3 requests instead of 1), `TestGroupCompletesCancellationWithoutRetry` and
`TestAbandonedCancellationLeavesNoBarrierForALaterOne` fail without the fix. The last replaces a known-issue test whose first step, a refusal that leaves a barrier, no longer exists.
`TestRefusedCancellationWithoutRetryOnlyDelaysRequest` now runs under format version 3, where such a refusal remains.
`TestCancellationRequestSurvivesSnapshotAndEndsWithItsTransaction` and `TestRestoredRequestIsCompletedOnlyOnceTimersRun` were written with the fix.

**Still open.** Replicas of the previous release cannot apply the command (`TestKnownIssueNewLeaderOfVersion3SendsRequestsDuringCancellation`).

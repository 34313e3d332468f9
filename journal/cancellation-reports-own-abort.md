# A cancellation reported its own abort as a duplicate

Found by an independent tester, a model. [Answering after 0.5 s](cancellation-blocks-its-batch.md) introduced it.

**Symptom.** With a slow participant, the first `reprise tx cancel` printed that the transaction had already ended.

**Cause.** The attempt that aborted it got `outcome_unknown`, and the retry of the node or client found the abort.

**Fix.** That error has `caused_abort`. The router and the Go client then clear `duplicate`. Remembering it in the leader was rejected, because another caller could get the credit.

**Cost.** One optional field. Callers that retry by themselves, including the previous Go client, still get `duplicate` for the retry.

**Tests.** `TestRetryOfCancellationThatCausedAbortIsNoDuplicate` and `TestCancellationThatCausedAbortIsNoDuplicate`, written with the fix.

**Other callers.** A retry is identical to a request of another caller, which must get `duplicate` once the transaction has aborted. So the retry itself has to be avoided:
a cancellation that is alone in its request and has caused the abort now waits up to 3.5 s for the outcome. At most 8 do so per leader, because
[20 would block the previous Go client](cancellations-block-client.md). `TestSingleCancellationThatCausesAbortNeedsNoRetry` fails without this.
In a batch, or beyond those 8, the attempt reports `caused_abort` and a caller's own retry gets `duplicate`. The previous client documents that for its retries.

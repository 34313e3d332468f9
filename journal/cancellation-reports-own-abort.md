# A cancellation reported its own abort as a duplicate

Found by an independent tester, a model. [Answering after 0.5 s](cancellation-blocks-its-batch.md) introduced it.

**Symptom.** With a slow participant, the first `reprise tx cancel` printed that the transaction had already ended.

**Cause.** The attempt that aborted it got `outcome_unknown`, and the retry of the node or client found the abort.

**Fix.** That error has `caused_abort`. The router and the Go client then clear `duplicate`. Remembering it in the leader was rejected, because another caller could get the credit.

**Cost.** One optional field. Callers that retry by themselves, including the previous Go client, still get `duplicate` for the retry.

**Tests.** `TestRetryOfCancellationThatCausedAbortIsNoDuplicate` and `TestCancellationThatCausedAbortIsNoDuplicate`, written with the fix.

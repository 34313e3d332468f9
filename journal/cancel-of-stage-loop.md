# Cancel never ended a loop of stages, and lost its subject

**Found by** independent tests, by a model.

**Symptom.** A cancellation was pending after 11,000 stages. If a stage committed meanwhile, the outcome did not name who had cancelled.

**Cause.** Each new stage counted as work before the cancellation, and inherited only the labels.

**Fix.** After 16 stages in a row without an earlier message, the next one takes no step. Stopping at the first, or at a repeated program, was rejected: a proof may lead to several stages
that do not wait, and the next proof also preceded the cancellation. Cancellations and extensions pass to the last outcome. Resolutions stay with their stage, so the SQL copy gets each once.

**Tests.** `TestStagesActAsOneTransaction`, `TestCancellationPermitsALimitedChainOfStagesPerEarlierMessage`.

# Cancel never ended a loop of stages, and lost its subject

**Found by** independent tests, by a model.

**Symptom.** A cancellation was pending after 11,000 stages. If a stage committed meanwhile, the outcome did not name who had cancelled.

**Cause.** Each new stage counted as work before the cancellation, and inherited only the labels.

**Fix.** After 16 stages in a row without an earlier message, the next one takes no step. Stopping at the first, or at a repeated program, was rejected: a proof may lead to several stages
that do not wait, and the next proof also preceded the cancellation. All interventions pass to the last outcome, so the SQL copy gets each once.

**Wrong guesses**, which a second independent test found. A count of earlier messages, less the rejections, included one that each stage returned, and lost one to the rejection of a late message.
The cancellation now lists the operations. Resolutions first stayed with their stage, so a repeated `tx resolve` without a key answered the next stage's request.

**Tests.** `TestStagesActAsOneTransaction`, `TestLoopsOfStagesAndFollowUps`, `TestCancellationPermitsALimitedChainOfStagesPerEarlierMessage`.

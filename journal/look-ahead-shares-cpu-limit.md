# Two costly stages made an abort compensate the one that had committed

**Found by** reading, and reproduced on real processes, by models.

**Symptom.** Stage 1 ends with 0.6 s of CPU time, and stage 2 uses 0.6 s before its `StartOnAbort`. A `Terminate` just after the commit started the follow-up of stage 1.

**Cause.** [The look-ahead](follow-up-of-committed-stage.md) shared the limit of 1 s with the step that contains it. That step failed, and was repeated without the look-ahead.

**Fix.** The worker's watchdog counts the start of a look-ahead as progress, so it has the limits of the step that it anticipates.

**What remains.** The look-ahead is still omitted if it exhausts a worker alone. The next stage then aborts with the inherited follow-up, as after a panic before its `StartOnAbort`. No other answer is possible: a program with one
compensation for all stages is equal up to that point, and needs it. `GetParentAbort` names the stage. It is also omitted after a step of the stage has exhausted two workers and then succeeded, because an exit does not tell which part has failed
(`TestKnownIssueRepeatedStepLeavesTheFollowUpOfACommittedStage`). Only that case gives a wrong answer: a next stage that fails alone has not reached its `StartOnAbort`, which ends its first step.
Repeating the step with the look-ahead would only narrow it, and awaiting the first step of the next stage would let a paused deployment block `Terminate`. Neither was built.

**Test.** `TestAbortAfterACostlyStageDoesNotCompensateIt`.

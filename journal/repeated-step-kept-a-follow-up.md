# A repeated step passed on the follow-up of its committed stage

**Found by** a model, while reading [the look-ahead into the next stage](follow-up-of-committed-stage.md).

**Symptom.** A step near a limit exhausted two workers, and succeeded when repeated. An abort just after its stage's commit then compensated that stage, although the next began with `StartOnAbort`.

**Cause.** The node could not tell which stage had exhausted the worker, so it repeated every such step without the look-ahead.

**Fix.** A worker that runs one task alone announces the look-ahead with a frame, so the node knows also after a crash. A failure in the stage's own code is final, as in any other transaction:
that stage does not commit, and its follow-up is the right one. Only a failure in the look-ahead gets the marker.

**Rejected.** Delaying each abort until the next stage's first step would make `Terminate` wait for a paused deployment. Choosing the follow-up after the abort would need its program, timeout and reservations to change after its start.

**Limit.** A next stage that exhausts two workers in its first step, also in a branch beside its `StartOnAbort`, has the inherited follow-up, as after a panic there. That is the documented rule, and `ContinueWithFollowUp` avoids it.

**Cost.** An isolated worker collects its garbage before the look-ahead. A step with a follow-up loses its accidental second chance.

**Tests.** `TestFailedStepLeavesNoFollowUpOfACommittedStage`, and `TestLoopsOfStagesAndFollowUps` on real processes.

# A fast step waited until the slow steps of its batch had ended

**Found by** an independent check of the fix for [slow steps](slow-steps-block-their-program.md), by a model.

**Symptom.** With one isolated worker, a fast task behind eight looping ones of its program ended only after each had reached the CPU limit.

**Cause.** The rest of such a batch is isolated as a group, which gives up one slow task, a suspect, per turn. The group and the suspects alternated,
although a suspect's turn is 20 times as long. The last task of a group also queued among the suspects, because it was alone.

**Failed attempt (92b8d3c6).** A program's suspects skip up to 20 turns while it has a group. Only a task that has been slow or has ended a worker counts as a suspect.
The first version lacked the second part, and the test still failed.

The fast step then took 0.9 s instead of 4.9 s. But an independent check, by a model, found that a valid step of over 50 ms now waited for all slow steps of an earlier batch.
A contract that had committed in 4 s aborted with `deadline` after 17 s, in three of three runs. The change was undone. Serving the suspects round-robin by batch has not been tried.

**Still open.** `TestKnownIssueFastStepWaitsForSlowStepsOfItsBatch`.

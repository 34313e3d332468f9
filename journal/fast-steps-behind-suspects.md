# A fast step waited until the slow steps of its batch had ended

**Found by** an independent check of the fix for [slow steps](slow-steps-block-their-program.md), by a model.

**Symptom.** With one isolated worker, a fast task behind eight looping ones of its program ended only after each had reached the CPU limit.

**Cause.** The rest of such a batch is isolated as a group, which gives up one slow task, a suspect, per turn. The group and the suspects alternated,
although a suspect's turn is 20 times as long. The last task of a group also queued among the suspects, because it was alone.

**Fix.** A program's suspects skip up to 20 turns while it has a group. Only a task that has been slow or has ended a worker counts as a suspect.
The first version lacked the second part, and the test still failed.

**Cost.** While a program has a group, its slow steps start later, including those of long transactions with a retained worker.

**Tests.** `TestFastStepOvertakesSlowStepsOfItsBatch` (4.9 s before and 0.9 s after, one run each), `TestSuspectsYieldToGroupsOfTheirProgramWithoutStarving`.

**Still open.** The fast step waits for 1/20 of the limit and a worker start per slow step before it (`TestKnownIssueFastStepWaitsForOneAttemptAtEachSlowStep`).

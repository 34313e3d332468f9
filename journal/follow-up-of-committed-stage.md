# An abort between stages compensated the leg that had committed

**Found by** reading the fix of a bug from an independent test, by a model: 44 to 70 of 300 aborts after a paid leg had started no follow-up.

**Symptom.** That fix lets a follow-up last across stages. If each stage names the refund of its own leg, an abort before the next stage's first step refunds the previous leg.

**Options.** Delaying the abort until that step would make `Terminate` wait for a paused deployment. Requiring `ContinueWithFollowUp` would silently change rebuilt programs.

**Fix.** A stage that has called `StartOnAbort` and continues also executes the first step of the next one, in the worker. If that issues a `StartOnAbort`, the commit passes on that follow-up.

**Wrong guess.** An independent test showed that the next stage could then exhaust the worker, and abort a stage that had paid. Such a step is now repeated once, with a marker that omits the look-ahead, [if the next stage has caused its failure](repeated-step-kept-a-follow-up.md).

**Cost and limit.** That prefix runs twice, and so does a step with a follow-up that exhausts its worker. After that marker, or if a stage makes another recorded call first, it has the earlier follow-up until its own call.
Executables of the fourth release pass on none until they are rebuilt.

**Tests.** `TestFollowUpContinuesWhereItsParentHasAborted`, `TestLoopsOfStagesAndFollowUps`, and the planted bug `follow-up-of-committed-stage`.

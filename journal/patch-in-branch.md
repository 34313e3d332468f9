# IsPatched was wrong in a branch that had ended

**Found by** an independent test, by a model.

**Symptom.** A branch had passed a new `IsPatched` after the transaction's last operation. A suspended transaction did not migrate, and a runnable one got true. `reprisetest` migrated the first.

**Cause.** The leader built its replay task with a function of its own, which omitted `is_record_consumed`. For a runnable transaction, the count of operations cannot tell whether a step has consumed an answer.

**Fix.** Both use the engine's function. A transaction counts its unconsumed answers, and the task names the first.

**Cost.** One byte in the row of a runnable transaction. One that is runnable at the upgrade is judged by its operations until its next step, and so is one that migrates to an executable of an earlier SDK.

**Test.** `TestBranchThatHasEndedHasPassedItsPatch`.

# The plan for a restored source named too late a start of the lists

**Found by** an independent test, by a model.

**Symptom.** A restored cluster was backed up before its release, and restored again. With lists for the period that `restore plan` printed, the release repeated 10 of 10 payments.

**Cause.** The plan derived that period from the new cut. Inherited holds are only in the state, which it does not load.

**Fix.** For a source that was itself restored, the plan prints no start, and names `restore status`, which has that of each endpoint. It says so for an exact restore too.

**Test.** `TestPlanForARestoredSourceNamesNoStartOfTheLists`, on real processes.

# An abort hid the committed stages

**Found by** an independent test, by a model, as leads.

**Symptom.** After an abort, `Lookup` and `Wait` had neither `stage` nor the last result, so a client could repeat paid legs. `verify` accepted a stage's export under the ID of its whole transaction.

**Fix.** The outcome of an abort stores both. `verify` derives the expected ID from the record and the completion. `SplitStageID` uses the last marker, because the truncated ID of a follow-up can contain one.

**Limit.** Aborts from before the upgrade show their stages only in `tx describe`.

**Tests.** `TestStagesActAsOneTransaction`, `TestVerifyReportsEachTampering`, `TestStageIDSplitsAfterAnIDWithTheMarker`.

# Expired results returned after a crash

Found by the [promise check](promise-check-held-timers-retention-overload.md), run by a model.

**Symptom.** Right after all nodes were killed and restarted, outcomes that had been reported as expired had their results again.

**Cause.** Queries followed the cursor of a background job, which the manifest records up to a minute later.

**Fix.** Queries also compare each block's time with the log time and the replicated `retention`. The cursor still governs deletion, backfill and backups.
Hiding only what the manifest has recorded was rejected: replicas commit at different times, so every leader change could have undone a minute of expiries.

**Cost.** One comparison per result. Raising `retention` brings back the results that had expired and that the cursor had not reached, normally those of the last second.

**Tests.** `TestExpiredResultStaysExpiredAfterACrash` fails without the fix. The claim `retention.outcomes-remain` is strict again, with the defect "expiry undone".

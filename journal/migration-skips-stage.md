# A successful migration left transactions on the old code

**Found by** two independent tests, by a model.

**Symptom.** `deploy --migrate` exited with 0 while up to 470 of 1,000 contracts in stages stayed, and paid old amounts.

**Cause.** The migration knew a transaction by its number, and took a committing stage for its end. It also skipped one whose step a cancellation delayed, and each follow-up that began during the scan.

**Fix.** It follows the ID, waits up to 5 s for a commit that may have a successor, and otherwise reports the transaction. Two further scans visit only the follow-ups that have begun since the previous one.
One that ends during the last scan is reported: an independent test showed that a chain of retries outran all three.

**Cost.** While another deployment has open transactions, those scans walk the index of deadlines, without reading older rows. A loop that never waits is reported, and needs a pause.

**Tests.** `TestMigrationMovesOrReportsStagesAndFollowUps`, `TestLoopsOfStagesAndFollowUps`.

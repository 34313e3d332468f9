# The upgrade voided the migration of a transaction with a wrong read

**Found by** an independent check of the upgrade, by a model, with the real previous release.

**How it showed.** A transaction read a lost map value while its deployment was paused, and was then migrated. If it had committed, all five nodes stopped at the upgrade.
If it was still open, it returned to the paused deployment and paid again.

**Cause.** Only a step changed the record to the misread. The migration had that record's hash too, so it was void, and so was every step on the target deployment.

**Fix.** A migration reconciles the record as a step does. That includes the detection of an outvoted leader.

**Cost.** Under format version 3, a void migration can take the same bounded search as a void step. Not measured.

**Tests.** `TestMigrationOfMisreadRecordIsReplayed` and `TestMigrationOfOutvotedLeaderIsVoidAfterRestart`.

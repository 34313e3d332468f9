# A migration to an archived deployment moved only some groups

Found by an independent check of the operator's tools, by a model.

**Symptom.** `deployment migrate` moved 48 of 100 contracts, and then failed with "group 0 has no deployment". Each repetition failed alike.

**Cause.** Migrations shared `CheckStored` with rollbacks. It accepts an archived deployment because a rollback copies it, which a migration does not.

**Fix.** The client refuses the migration before it moves anything, and names the remedy. Copying was rejected, because a dry run would then change the groups.

**Test.** `TestRollbackToAnArchivedReleaseOfAChild` requires the refusal, and fails without the fix.

# The cluster deleted the executable of an outcome that could still be exported

**Found by** a model's review of the journal. Four releases within `retention` left an export without the executable that `verify` needs.

**Cause:** automatic removal considered only open transactions and rollbacks.

**Fix:** format version 4 records each deployment's last outcome, and the group keeps the deployment for `retention` after it. Version 3 has no such
time, so no activated deployment expires under it, and the raise counts as the last outcome. `deployment remove` still removes one at once.

**Cost:** disks and backups hold the executables of one retention period. An executable's last worker now stops after 10 idle minutes, so that they
occupy no process; that timeout has no test.

An independent check of the fix, by a model, found that a deployment with outcomes in only some groups was listed as `inactive`, although its rollback was
refused. It is now listed as `archived` (`TestDeploymentThatAGroupHasRemovedIsListedAsArchived`).

**Tests:** `deployment_retention_test.go` in `engine`. Of the two tests of automatic removal, one now sets a short `retention`, and one migrates its transaction.

## The rollback to an archived deployment

The new name did not fix the refusal, although `rollback` promises the most recent predecessor. The groups that lack it now copy it from one that has it, before any
activates it. A deployment that is paused is still not copied, because the copy would run. Those groups count the rollback as the deployment's first activation, as after a second `deploy`.

**Test:** `TestRollbackToAnArchivedReleaseOfAChild`.

## The copy reversed the order of releases

An independent tester, a model, rolled back from B to the archived A and deployed B again. The next `rollback` was refused as a repetition, because the group that had
copied A recorded a new first activation.

Refusing only if all groups agree was rejected: a repetition of the first rollback would then reactivate B. Format version 4 now also stores the time of the first
activation, at one integer per deployment. If the groups disagree, the earliest time of each deployment decides. If both precede version 4, the rollback still needs the ID.

**Test:** `TestCopyOfAnArchivedDeploymentKeepsTheReleaseOrder`.

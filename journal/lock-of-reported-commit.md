# A lock outlasts the report of its holder's commit

**Found by** an independent check of the core on real processes, by a model.

**Symptom.** A link failed between the report of a commit and the arrival of its COMMIT at a lock's owner. A later waiter there got `ErrLockTimeout`.

**Cause.** A lock timeout treats a prepared holder like an open one.

**Still open.** `TestKnownIssueLockOfAReportedCommitCausesATimeout`. No fix was attempted. The owner would have to confirm such a timeout only after a barrier to the holder's home,
and date the release by the commit.

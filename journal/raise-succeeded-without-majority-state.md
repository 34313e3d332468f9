# The raise to version 4 succeeded in a stalled group

**Found by** an independent check of the upgrade, by a model, as a lead.

**How it showed.** `reprise cluster upgrade --to 4` succeeded for a group in which [no three replicas agreed](minority-hash-stopped-the-majority.md), and which answered nothing. No alarm named a remedy, and the manual's was a restore.

**Cause.** The raise was answered when its entry was applied, without a confirmation.

**Fix.** The answer waits for the confirmation, also when the version is already active. The first one of version 4 needs three replicas. A diverged minority does not fail the command, since it is rebuilt.
The alarm `diverged` continues after the raise, and names a remedy that keeps every commit: the replicas have the same log, so one snapshot gives all of them the same state.

**Tests.** `TestRaiseWithoutMajorityStateDoesNotSucceed`. `TestSharedSnapshotResumesGroupWithoutMajorityState` produces three states with the real previous release, and follows the remedy.

**Open.** The group does not resume by itself (`TestKnownIssueUpgradeWithoutMajorityStateStalls`). Three replicas would have to discard their state for that of one or two, which may be the less exact one.
That was rejected without a trial: it needs exceptions in the confirmation of outputs, the confirmation of snapshots and both checks before a rebuild.

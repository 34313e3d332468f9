# Two replicas logged their hash, and the other three stopped

**Found by** an independent check of the storage fixes, by a model, with the real previous release.

**How it showed.** Two nodes repaired a snapshot with a lost and deleted map entry, and three replayed the log. One of the two led the raise to format version 4. The three then restarted without end.

**Cause.** A [confirmation entry](replay-check-missed-last-entries.md) needed two replicas, and stopped every replica with another hash. That assumes independent damage, but the repair is deterministic.

**Fix.** The first confirmation entry after the raise needs three replicas. Until then no output leaves and no snapshot is confirmed, so the audit rebuilds a minority first.
The leader also logs no hash of an entry of version 3, in which correct replicas can differ.

**Rejected without a trial.** Three replicas for every confirmation would let one slow follower stop a group with two nodes down. Releasing outputs without the entry would answer from the minority's state.

**Cost.** Once per upgrade, the outputs wait for a second follower. Not measured.

**Tests.** `TestTwoEquallyAlteredReplicasAreRebuiltAtVersion4` and `TestOnlyTheFirstConfirmationAfterAnUpgradeNeedsTwoPeers`.

**Open.** If no three replicas have the same state, the group answers nothing and needs a restore: `TestKnownIssueUpgradeWithoutMajorityStateStalls`.

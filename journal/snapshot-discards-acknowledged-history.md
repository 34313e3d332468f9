# Installing a snapshot discarded acknowledged history

**Found by** two independent checks by models, of storage and of the lost map value.

**How it showed.** One of the three nodes that had acknowledged a commit fell behind and installed a snapshot. The other two then lost their disks.
No node had the commit's history block, and no leader ever served again.

**Cause.** A snapshot does not contain the history. Blocks since the node's own last snapshot were durable only through the log, which the installation
reset. If the node was still replaying that log, it never produced them at all.

**Fix.** Before the download, the node applies its stored committed entries and syncs the history. The reports suggested doing so before Raft accepts the
snapshot. That is too late: the download publishes it, and a restart then resets the log.

The reports also missed a third variant. A node stores its commit index lazily, so it does not know that its last acknowledged entries are committed, and
the leader has compacted them. A manifest now lists the last committed entry of up to 16,384 earlier terms, from which the node derives the commit index of its own log.
A manifest of an earlier release proves that only for its own term.

**Cost.** The replay and the download no longer overlap.

**Tests.** `TestAcknowledgedEntriesAreAppliedAndSyncedBeforeASnapshotReplacesThem`, `TestUncommittedEntriesAreNotAppliedBeforeASnapshot` and
`TestInstalledSnapshotKeepsTheHistoryOfAcknowledgedEntries`. The first version of the last one passed without the fix, because the node's own attempt at a snapshot had synced the history.

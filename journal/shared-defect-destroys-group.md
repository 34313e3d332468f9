# A defect that all replicas share could destroy a group

**Found by** two independent checks by models, of storage and of the consequences of the lost map value.

**How it showed.** With the lost map value as the defect: a snapshot that did not load replaced the log, `backup create` reported an unusable backup,
a restart changed 11 of 18 reported commits without an error, and all five replicas moved their data to `damaged/`, from which no command returned.

**Cause.** Every check compared replicas with each other, and assumed that they fail independently. The state hash is incremental, so a peer's
confirmation says nothing about the bytes in a snapshot.

## Fix

| Gap | Change | Test |
|---|---|---|
| Snapshot | It is loaded after its checksums are computed, and before it is published. | `TestUnloadableSnapshotDoesNotReplaceTheLog` |
| Backup | The node loads its checkpoint before it offers it, and `backup create` verifies the download. | `TestUnloadableCheckpointIsNotOfferedToABackup` |
| Replay | A node stores the latest confirmed state hash, and halts if its replay reaches another. | `TestReplicaStopsIfItsLogReplaysDifferently` |
| Discarding | A node halts in place until three peers report a valid copy, with a loaded snapshot at or after its index. | `TestReplicasKeepSnapshotsThatNoneCanLoad`, `TestCorruptReplicaKeepsItsDataUntilThreePeersServe` |
| `damaged/` | `reprise node reinstate` | `TestQuarantinedGroupIsReinstated` |

The simulator's tests plant a `StorageDefect` on all five nodes. For each of the first four rows, command `plant` has a bug that undoes the change, and the row's first test catches it.

A later check of the operator's tools, by a model, got such a backup without any defect, from one flipped bit in a follower's table. A node whose checkpoint does not load
now also writes a snapshot, which leads to its rebuild: `TestReplicaWhoseCheckpointAloneIsUnloadableIsRebuilt`.

## Options that were rejected without being built

- **A state hash in log entries** works only from format version 4, and not during the upgrade in which a replay is most likely to differ.
- **Storing every own hash** would cover the last 0.4 s too. But a hash from damaged memory would then stop the restart that repairs that damage.
- **Syncing the history at shutdown** does not help after a kill, and the history has only outcomes.
- **A serving leader as proof of a copy** is not enough: the leader with the lost map value served, and its snapshots did not load.
- **Exiting the process** would block an election after a power cut, which needs an answer from all four peers. A halted node answers like an empty one.

## Cost and limits

Each snapshot and backup is read once more, and needs the memory of a second state without the data cache meanwhile. A rebuild waits for one snapshot on
three peers. Each node makes up to five more small synced writes per second. The effect on throughput was not measured.

[Before format version 4](replay-check-missed-last-entries.md), a difference that begins in about the last 0.4 s before all replicas stop is not detected. Neither is one in entries that only an earlier release has applied.

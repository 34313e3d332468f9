# Backups chose unusable followers, and empty nodes could neither be restored nor go back

**Found by** independent checks of backups and of wrong clocks, by models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| All five attempts of a backup chose followers with full disks. | Such a follower still sends statuses as a voter. | Choose among those that have what the leader had applied at their previous status. | `TestBackupAvoidsFollowersThatApplyNothing` |
| A follower whose clock was two minutes fast refused every cut as old. | It compared the cut with its own clock. | Compare with the group's clocks. | `TestFollowersWithFastClocksServeBackups` |
| `restore node` refused a node that had been started empty, although `cluster status` advises that. | The start creates an identity and a manifest. | Remove those if the replica has no other file. | `TestOnlyAReplicaWithoutDataIsRemoved`, written with the fix |
| Such a node could not return to the first release. | A new log had the latest version. | It has version 1 until its first compressed entry. | `TestNewLogIsReadableByTheFirstRelease` |

The readiness limit on a follower's lag would not do for the first row, since a quiet group never reaches it. All four changes run once per backup or start.

The first version chose the follower that had applied the most. Under load that is mostly the same one, and an independent check, by a model, saw 11 of 120
backups fail on one follower that could write no checkpoint.

The third row came back when another fix made every start create `used_slots`. The test lists the files itself, so only a rerun of the original case showed it.
That file now counts as no data, and the test includes it.

An independent check of the operator's tools, by a model, found the same refusal after SIGKILL, which leaves the data store's empty working copy in `data/1/`.
It now counts as no data if it has no table and the directory has an empty replica's files. `TestEmptyReplicaOfAKilledNodeIsRemoved` failed before.
In a rerun of that check's script, all three nodes were accepted and the cluster resumed.

An independent check of that fix, by a model, killed empty nodes within 18 ms after they had created `consensus/`. In 8 of 60 runs, `identity.tmp` or `used_slots.tmp`
remained, and `restore node` refused the directory. After 300 ms, it accepted all 60. Those files now count as no data either (`TestTemporaryFileOfAKilledEmptyNodeIsRemoved`).

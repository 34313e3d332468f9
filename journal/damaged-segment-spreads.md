# One flipped bit reached every replica and the archive

**Found by** an independent test, by a model.

**Symptom.** A bit flipped in a segment of the leader that no snapshot had yet. Followers that caught up got the damaged bytes, the group stopped
when the row was read, and `restore node` failed.

**Cause.** A snapshot computed each checksum from the file as it was. Followers and the archive verified only that checksum. The load that precedes
the publication reads no row.

**Fix.** No checksum is computed from bytes that their original hash has not verified. This review covered each copy:

| Bytes | Path | Before | Now |
|---|---|---|---|
| Segments | Snapshot, download, backup checkpoint | Not verified, except for a backup | The read for the checksum also compares the hash in the name. A mismatch restarts the replica, and the log recreates the rows. |
| Pebble's tables | The same | A scan verified the data blocks, but no filter | Each load verifies every block. |
| Any state file | Download of a backup | Verified once, possibly hours earlier | The stream fails unless it has the checksum of that verification. |
| Any state file, executables | Upload to the archive | Verified before a second read; a damaged file blocked uploads until the scrub | Verified after the upload too. Damage makes the node verify its snapshot. |
| The memory dump, Pebble's manifest | Snapshot, backup | Loaded after the checksum | Unchanged |
| Rows, values, history pages and their index | Compaction, backfill, export, moves | Each read verifies a checksum | Unchanged |
| Log entries on disk | Followers, archive | Each read verifies the sectors | Unchanged |
| Executables | Download, backup | SHA-256 at the receiver | Unchanged |

The rows for unchanged paths rest on reading the code. A log entry in the leader's memory has no checksum; the state hashes cover it.

**Rejected.** Treating the mismatch as corruption of the replica. That halts it until three peers have a later snapshot, and so stops a group with two nodes down.

**Cost.** A snapshot reads no further byte of a segment. Verifying the tables of 2 million counters took 24-27 ms of CPU time in three runs, beside 223-268 ms
for the scan that each load already made. A backup's checkpoint reads its other files once more. The rate of the main job was not measured again.

**Tests.** `TestDamagedFileReachesNoPeerNoArchiveAndNoBackup` on real processes, `TestDamagedSegmentEntersNoSnapshot`, and
`TestRestoreRefusesDamageToAnyBlockOfATable`, which has no counterpart on real processes.

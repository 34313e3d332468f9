# Three ways in which a damaged node cost the group more than itself

**Found by** independent checks of storage and of operations, by models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a flipped bit in a table of the leader, an empty follower refused 16 snapshots in 60 s. | The snapshot's checksum was computed from the damaged file, so the leader found nothing wrong. | A snapshot is [loaded before it is published](shared-defect-destroys-group.md). A node whose snapshots fail twice, while three peers' load, hands over and is rebuilt. | `TestLeaderWhoseSnapshotsAloneAreUnloadableIsRebuilt` |
| A working node discarded its data while two others were down, and the group stopped. | Unreachable nodes counted as voters. | Three peers must answer, with a valid copy. | `TestDamagedReplicaKeepsVotingWhileTwoPeersAreDown` |
| `/safe-to-stop` agreed while two nodes could not start the executable, and commits stopped. | Readiness ignored whether a replica can attest, and the failure of the first worker was only logged. | A node is not ready while an active executable is missing or does not start. The latter raises `executor`, and that alarm makes it unsafe to stop a peer. | `TestReplicaThatLacksAnExecutableIsNotReady`, `TestNoPeerOfAReplicaThatCannotRunProgramsIsSafeToStop` |

A random schedule then showed a related hang: a leader with a damaged snapshot kept leading, and kept a follower from catching up, because no peer preferred to lead.
It now hands over to any voter, at most five times: `TestDamagedLeaderHandsOverAlthoughNoPeerPrefersToLead`.

**Cost.** A node that has missed a deployment is not ready during its download.

An independent check of this fix, by a model, found a regression: a superseded deployment that no longer started made all five nodes unready, and
tripled the time of a failover. Only a deployment that gets new starts now counts (`TestOnlyAnExecutableThatGetsStartsMustStart`).

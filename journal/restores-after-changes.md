# Restores failed after a resize or a change of the archive

**Found by** an independent test, by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a shrink, booked payments were orphans. | The answered keys omitted the outcomes that a move had copied. | They include them. | `TestBackupsAreRestoredDuringAGrowthAndAfterAShrink` |
| `resume` never reached a group that had no shard at a second restore. | The message named its restore by the number of earlier ones, which that group did not know. | It has the hash of the restore's ID. | The same |
| After a restore in the middle of a growth, the new group could not run programs. | Its copied deployment was only staged, so `restore node` skipped the executable. | Any archived executable is restored. | `TestStagedExecutableIsRestoredIfTheArchiveHasIt` |
| Appending `#witness=` stopped all payments. | The changed URL abandoned the store in which the log continued. | Only another store does. A restore is exact once every group has written under the given URL. | `TestRestoreWithAnAddedWitnessHoldsWhatTheSourceHasAborted` |
| A token that was revoked while an unreachable archive was being removed was valid after a restore. | The node followed its file, while its group stayed attached. | The call fails until the group has left the archive. | `TestRevocationFailsUntilAnUnreachableArchiveIsAbandoned` |

The growth test pauses a running resize, so it reaches the group without a shard only usually.

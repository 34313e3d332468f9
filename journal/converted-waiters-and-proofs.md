# The upgrade from format version 2 stranded transactions

**Found by** an independent check of backups and upgrades, by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A read waited until its deadline. | The import drops the prepares of the home group, but kept their waiters. | The entry that raises a group to version 4 resumes the imported waiters. | `TestImportedReadOfDroppedPrepareResumesAtVersion4` |
| A rebuild rejected an acknowledged proof with `2.0` for an integer. | Protocol 1 validated it, but its header selected the rules of protocol 2. | The leader logs such a message without the header, unless that would round a number. | `TestRebuildDecodesMessageThatProtocol1HasValidated` |
| Deadlocks of converted locks were not detected. | Version 2 did not note which transactions hold a lock. | Under version 4, each converted transaction that begins a lock wait starts probes. | `TestDeadlockOfConvertedLocksIsDetected` |

The report suggested resuming the waiters in the import. That would change the replay of logs that the previous release has converted,
and would not reach the waiters that it has already stranded. **Cost:** they wait until the version is raised.

Four further defects were reproduced, and two were [fixed later](repairing-converted-state.md): an invalid counter stops the conversion,
a deadlock that precedes version 4 is not detected, converted message IDs have no content digest, and swapped tags pass a migration from protocol 1.

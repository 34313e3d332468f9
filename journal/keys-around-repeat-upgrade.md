# `--repeat-upgrade` changes the keys of repeated work

Found by an independent check of [the keys after a version 3 restore](repeated-start-after-version-3-restore.md), by a model, on real nodes with a backup of `cfa96f1`. Both bugs are open.

| Symptom | Cause | Test |
|---|---|---|
| A backup from before step 11 was restored. All 10 starts from after that step paid twice when clients repeated them in the state `running`. Before `dd843b64` none did. | The second restore inherits `PredatesFetchIds`, which its source had cleared after the backup. The manual asks for an early `--repeat-upgrade` only after `cluster upgrade --to 4`, and no status shows the flag. | `TestKnownIssueBackupBeforeRepeatUpgradeChangesIdempotencyKeys` |
| Clients repeated 10 starts in the state `running`, and step 11 followed while those slept. All 10 children paid twice, as before `dd843b64`. | A child does not inherit the key derivation of a parent that started in the state `running`. | `TestKnownIssueRepeatUpgradeChangesTheKeysOfALaterChild` |

Nothing was paid twice with a backup from after step 11, or with step 11 after the children had ended.

No fix was built. These were considered:

| Option | Objection |
|---|---|
| Do not inherit `PredatesFetchIds` | Starts between the backup and step 11 then pay twice. The backup is the same in both cases. The first test has that case. |
| Require `--abort-overdue` after such a backup | The reproduction already passes it. A decision about the flag itself needs a new status field, and was not attempted. |
| Children inherit the key derivation | The child then pays twice if the source was raised to version 4 before it started. The second test has that case. A chain of successors would also ignore `WithRequestID` forever. |

An upgrade of the source that is not repeated changes keys for the same reason: `TestKnownIssueUnrepeatedUpgradeChangesIdempotencyKeys`.

# A second restore dropped message IDs and skipped outcomes

Found by an independent check of backups, by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After the restore of a backup from `timers_held`, 100 of 100 repeated messages were consumed twice. | `history.Import` expired receipts by the time of the latest block. | It expires none. The running store does that later. | `TestImportKeepsExpiredReceipts` |
| The cursor that the first restore advised was refused, and the new advice skipped 10 of 10 commits. | Only the latest restoration was kept. | From format version 4 all are kept, and their cursors are accepted. | `TestRepeatedRestoresKeepCursorsAndSendNoForgottenRequest` |

A refused cursor does not tell which restore has undone it. The error advises the first backup's cursor, which skips nothing, and lists the later ones
for a consumer that knows its cluster.

**Cost.** A restored index keeps expired receipts until its next merge. Not measured.

## Backups of version 3

These fixes, deadlock detection in `timers_held` and the grace period for sleeping transactions all need version 4, so a backup of the previous
release lacked them. A restore now raises the version. Making each rule depend on a field of the restoration instead would let a node of the previous
release join and diverge. Repeated starts keep the idempotency keys of version 3 until a deployment is activated.

**Cost.** The restored cluster cannot go back to the previous release; restore with that one instead. Restores that version 3 had already forgotten stay so.

**Test.** `TestBackupOfVersion3KeepsEarlierRestores`.

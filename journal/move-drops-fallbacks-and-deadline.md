# A move dropped the fallbacks of a migration, and the earliest deadline

**Found by** two independent tests, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A migrated parent aborted after a resize, because its child rejected the input. | The target derived one fallback from the start time. | It translates each sequence, through the digest of the next activation. |
| After a restore and a move, a payment left although the source had let its transaction expire. | Rows had no earlier deadlines. | They have the earliest. |

**Tests.** `TestMovedParentKeepsTheFallbackOfItsMigration`, `TestMovedTransactionKeepsItsEarliestDeadline`.

# An abandoned growth blocked the next one

**Found by** an independent test, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| With other addresses in the file, `cluster resize` waited for the new nodes until its timeout. | Running nodes adopt only the first announcement of a group. | The command refuses at once, and names `cluster replace`. |
| After the new disks were discarded, `node init` refused for good and advised a restore. | A group archives its log before it is added. | `node init` recognizes a log that no shard map has had, and names the directories to delete. Such a group no longer reports its log to the others, which would record it as lost. |

Archiving only from the addition on would need no manual step. It was rejected by reading: every growth would then stall the cut, and so all payments, until the first snapshot is uploaded.

**Wrong guess.** The test first kept the runtime directories. Their markers rightly refuse a second initialization, so the message names them too.

**Test.** `TestClusterGrowsAfterAnAbandonedGrowth`, on real processes.

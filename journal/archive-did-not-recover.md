# The archive did not recover from a full or unreliable store

**Found by** an independent test and an independent review, by models.

| Symptom | Cause | Fix |
|---|---|---|
| After a change of leader, a full store stopped payments for good. | The retention needs the cut, which a leader learned only from its own upload. | Without a cut, it reads one from the store. |
| A 409 on every fifth upload let no snapshot finish. | Each attempt began again, under new names. | The client repeats a 409. An attempt continues with the stored files, and deletes the unused ones, which could fill the freed space. |
| An idle group kept over an hour of segments, whatever its retention. | It took a snapshot only every 4,096 segments. | It also takes four per period of retention. |
| One hung listing stopped payments for a minute, and a large directory or a slow upload could never finish. Read only. | The timeouts covered whole calls. | They limit the time without progress. |
| A slow store could never renew the lease. Read only. | Without a lease each upload first read the tail, in about ten requests. | The tail stays valid for 10 s from the end of the last upload. |

A store without room for one more snapshot, or with only one, cannot be freed without losing the ability to restore.

**Tests.** `TestNewLeaderFreesAFullBucketAndLosesToADistantSeal`, `TestFailedSnapshotUploadContinuesAndLeavesNoUnusedFile`. The last two rows have none.

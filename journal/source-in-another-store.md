# A source paid into another store, and its restore was exact

**Found by** an independent test, by a model.

**Symptom.** On an empty mount point, a group began a new log or continued its cached one. It paid, stayed `healthy` and answered `WaitForArchive`. A restore of the real
archive was exact, and repeated 20 of 20 payments. The same followed from an added group whose topology had no `[archive]`, and from a group that had detached without its mark.
[Receipts](archive-receipts.md) already made a restore refuse if another group had recorded the missing entries. The source still noticed nothing.

**Cause.** A successful upload counted as proof that the store was the same. The archived index was only in memory. The restore compared the stop time with the latest log of any group and timeline.

**Fix.**

- A segment gets its receipt only if its predecessor exists after its creation. Without a receipt it releases nothing, and no replica continues after it.
- Each replica stores the archived index once a second. An archive's first claim is released only once a majority has stored one.
- A replica that finds a shorter log ends its lease, raises the alarm, and leaves a mark with the missing index for a restore.
- `restore node` stores the URL too, and the new cluster begins its log only beside its plan. A second test found that gap.
- The mark of an abandoned archive counts only if that store has the confirmed log. The first version took a segment without a receipt for that, and a second test paid twice with it.
- A restore is exact only if every group of the latest shard map has a log that ends within a minute of the stop. `plan` says when it falls back to the previous cluster.
- Each leader compares one other group's log with its announcements every 10 s, so groups that never shared a store raise the alarm.

| Rejected by reasoning | Why |
|---|---|
| Check the predecessor before the creation | A busy leader is between the two calls for much of the time. The wrong store then has a valid predecessor for good. |
| An object that identifies the store | An outdated copy has it too, and a rule for expiry deletes it first. |
| The archived index in the log | It is exact, but a group without a majority cannot log a seal, so the file was needed anyway. |

## The window that remains

A store that loses its last objects with their receipts, after the source's last access, has [the content of an earlier disaster](limits-of-a-restore.md). Only the stop time is evidence.
The tolerance for it was a minute. It is now 10 s, the lag at which the source itself counts the archive as failed; an idle epoch, an election and a follower's upload take about 7 s by their constants.
One group keeps the minute, because the others record its end, and its survivors stop uploading when it loses its majority. A witness removes the window unless both stores roll back.
`TestKnownIssueRollbackInTheDisasterLooksExact` shows it.

**Cost.** One more request per segment, before its receipt; its latency was not measured. One small synced file per node and second. An exact restore needs the stop time to within 10 s.
If one group was lost over a minute before the others stopped, the restore is lossy. After four minutes `restore orphans` refuses too, and the services' lists are needed.
A group that is cut off from the store and from the others may leave the archive after five minutes and pay, and that gives the same objects as its loss. Forbidding it would stop an isolated site's payments for good.

**Tests.** `TestSourceStopsForAnotherStoreAndForASeal`, `TestAddedGroupWithoutTheArchiveMakesARestoreLossy`, `TestUnmountedArchiveIsNotTakenForAbandoned`,
`TestReplicaThatFindsARollbackLeavesEvidence`, `TestExactRestoreNeedsARecentEndOfEachLog`.
The drills now pass their true stop time instead of `now`.

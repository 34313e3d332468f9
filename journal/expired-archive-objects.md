# One deleted object broke all later restores

**Found by** an independent review, by a model.

**Symptom.** After the first part of the history was deleted, as by a bucket's rule for expiry, 20 further snapshots were archived and the cluster stayed `healthy`. Every `restore plan` failed.

**Cause.** Executables, the history and unchanged files are uploaded once, and nothing looked at them again.

**Fix.** A leader runs the restore's own check every 10 s, and spends at most a tenth of its time on it. It uploads a missing executable at once. For any other object it raises the alarm until
a new snapshot, which shares no file and fills the history's gaps, is archived. Nodes look for the list of revocations once a minute.

The check finds missing objects, not damaged ones: reading the whole archive would cost its size in each pass. A restore names those, and `--rehearsal` finds them earlier.

A rehearsal could also fail because the retention replaced a part of the history during its download. It now lists the parts again.

**Cost.** About 15 requests and one per file of the snapshot, per group and check.

**Tests.** `TestSourceReplacesExpiredObjects`, `TestHistoryIsCopiedWhileTheRetentionReplacesItsParts`. The check of the revocations has none.

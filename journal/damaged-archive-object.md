# A damaged object of the archive raised no alarm

**Found by** a model that read the verification of the archive. With one flipped bit in each snapshot file, history part and executable, the cluster stayed `healthy`,
and every restore failed. Later snapshots share unchanged files, and the history and the executables are uploaded once, so the damage lasted.

**Cause.** Leaders checked only that the objects exist.

**Fix.** Each verification also reads some of the objects that the latest cut needs, with the functions of a restore. An object that fails twice raises the alarm and causes a snapshot that shares no file.
A damaged history part or executable is deleted, so that the repair of missing objects uploads it again. A segment is never deleted: a free sequence could be taken again, and its header may still serve.

**Values.** A verification reads about 8 MiB, which is 1 MiB/s, and at most 32 objects, so that it delays an upload by about a second. A pass follows the previous one after 10 minutes, or 1/32 of the retention.
These bound the downloads of an idle group. The order is random, because a new leader would otherwise read the same first objects again. None of the values was tuned.

**Limit.** A pass takes 20 minutes per GiB, and the history of a busy group grows faster than that. Objects that only an earlier `--time` needs are not read.
Comparing the checksums that S3 stores would need no download, but would not show what a read returns, and a directory has none.

**Tests.** `TestSourceReplacesDamagedObjects` on real processes, and `TestDamagedSegmentIsKeptAndReportedUntilASnapshotFollowsIt`.

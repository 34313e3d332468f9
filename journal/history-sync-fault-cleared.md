# A buffered write ended the alarm of a failed history sync

**Found by** a model that read the code.

**How it showed.** In a unit test whose disk fails every sync, the store reported no fault after its next block. Such a node is ready, and may lead.

**Cause.** Writes and commits shared one error, and a write succeeds in the page cache.

**Fix.** Only a commit clears the error of a commit. The store repeats a failed commit by itself, so the fault ends without a snapshot.

**Cost.** None on a working disk.

**Test.** `TestFailedSyncIsReportedUntilASyncSucceeds`.

# A migration skipped transactions whose deadline was extended

Found by an independent check of recent fixes, by a model. The [extension of default deadlines](default-deadline-and-long-waits.md) introduced it.

**Symptom.** `Migrate` reported no failure, but left 3,295 of 30,000 contracts on the old deployment. A listing omitted 57.

**Cause.** A scan stopped at the highest deadline that existed when it began, and an extension moved unvisited transactions beyond that.

**Fix.** From format version 4 a scan runs to the end of the deadline index. Deadlines only increase, so it misses none.

**Cost.** The scan also reads and skips the index entries of later starts, so it ends only if it reads faster than transactions start. Not measured.

**Test.** `TestScanVisitsTransactionsWithExtendedDeadlines`.

**Still open.** A transaction whose deadline is extended after its visit is visited again (`TestKnownIssueScanRepeatsExtendedDeadline`).
A scan by transaction number would avoid that for migrations, and was not attempted.

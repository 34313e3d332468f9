# A migration skipped transactions whose deadline was extended

Found by an independent check of recent fixes, by a model. The [extension of default deadlines](default-deadline-and-long-waits.md) introduced it.

**Symptom.** `Migrate` reported no failure, but left 3,295 of 30,000 contracts on the old deployment. A listing omitted 57.

**Cause.** A scan stopped at the highest deadline that existed when it began, and an extension moved unvisited transactions beyond that.

**First fix.** A scan ran to the end of the deadline index. It missed none, but visited a transaction again whose deadline was extended after its visit.

**Fix.** A transaction keeps each previous deadline with the sequence of its extension. A scan visits it at the deadline that it had when the scan began,
and again stops at the highest deadline of that moment. A scan by transaction number was rejected, because a listing is ordered by deadline.

**Cost.** One item in the transaction and two index entries per extension. Not measured.

**Tests.** `TestScanVisitsTransactionsWithExtendedDeadlines`, `TestScanDoesNotRepeatTransactionWithExtendedDeadline`, which failed before as a known issue,
and `TestScansBetweenExtensionsVisitTransactionOnce`.

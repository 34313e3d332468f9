# Lists omitted aborting transactions and new children

**Found by** an independent test, by a model.

**Symptom.** For up to 3 s, a transaction that awaited a release was neither open nor finished. Directly after a parent's commit, a list had 0 of its 200 children, and `ExtendDeadlines` reported them as ended.

**Cause.** Scans follow the timers of deadlines. An abort deletes that timer, and a child has none until the leader has logged its start.

**Fix.** A derived index keeps aborting transactions in the scans. The first page of a list waits for the starts of earlier commits, as a look-up does. Listing those starts themselves was
rejected: one that opens between two pages would be in neither. `ExtendDeadlines` answers a reserved ID with a retryable error.

**Cost.** A list waits up to 1 s for a parent whose group is down, and then omits its children. A group whose backlog of children exceeds 2 s is reported as unreachable, unless the filter excludes new transactions.

**Test.** `TestListHasNewChildrenAndAbortingTransactions`.

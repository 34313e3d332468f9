# Deadlock detection missed cycles and chose wrong victims

**Found by** independent checks of transaction semantics and of client histories, by models. The stale probe was a suspicion in this
journal, which a test now reproduces.

**Symptom.** Two branches and a waiter between them blocked a key until a timeout. Both transactions of a deadlock aborted, or the
wrong one, or one that was in no cycle.

**Cause.** A holder's other waits kept their positions in the queue. Probes skipped queued waiters, ranked waits instead of
transactions, and trusted waits that they had seen at different times.

**Fix.** Under format version 4 a grant moves the transaction's other waits ahead. A probe from a waiter that is compatible with the
holders passes through the first of the queue. A transaction ranks by its earliest lock timeout. A second pass checks that every wait
of the cycle is still pending.

**Cost.** Up to one more message per member of a cycle.

**Tests.** `TestBranchesShareALockDespiteAWaiterBetweenThem`, `TestDeadlockThroughAQueueEndsTheEarliestTimeout`,
`TestDeadlockOfBranchesAbortsOneTransaction`, `TestStaleProbeAbortsNoTransaction` and
`TestRandomLocksOfBranchesAgreeWithASequentialModel`.

**Failed attempt.** Ranking transactions alone still aborted both: the victim's rank rose once its earliest wait had ended, before its
step could abort. A cycle through a victim now waits for that step.

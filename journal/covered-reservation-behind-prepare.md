# A covered reservation waits for a failed group

**Found by** an independent check of the core, by a model.

**Symptom.** Reservations of 1,000,000 and 10 waited for a prepared credit whose home had failed. After a deposit of 500, the second kept waiting
and aborted at its deadline.

**Cause.** `resumeWaiterQueue` stops at the first of `blockedWaiters` that is still blocked.

**Fix.** None yet.

**Test.** `TestKnownIssueCoveredReservationWaitsForAPreparedCredit`.

# A covered reservation waited for a failed group

**Found by** an independent check of the core, by a model.

**Symptom.** Reservations of 1,000,000 and 10 waited for a prepared credit whose home had failed. After a deposit of 500, the second kept waiting
and aborted at its deadline.

**Cause.** `resumeWaiterQueue` stopped at the first of `blockedWaiters` that was still blocked, which can also be a read.
[An earlier fix](covered-reservation-waits.md) covered only `undecidedWaiters`. Neither the abort of an unfinished transaction nor the
cancellation of a granted reservation resumed `blockedWaiters`.

**Fix.** From format version 4 on, the covered reservations behind a blocked waiter are granted, the smallest first, within the entry's work
budget. Both kinds of release resume the waiters. The index by amount is rebuilt from the records, so snapshots keep their format, and
waiters from before the upgrade are included.

**Cost.** One index item per blocked reservation.

**Tests.** `TestCoveredReservationPassesWaitersForAPreparedCredit` and the others in `blocked_reservation_test.go`.

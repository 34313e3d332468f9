# A covered reservation waited behind thousands of larger ones

**Found by** a model, as the limit of [an earlier fix](isolation-beyond-small-bounds.md).

**Symptom.** Once an entry had checked 2,048 blocked reservations, a later one that the balance covered kept waiting for another group's outage.

**Cause.** The queue was ordered only by arrival.

**Fix.** A second index orders it by amount. When the scan budget is spent, the smallest reservations are granted and the largest refused, each up to the
first that is blocked.

**Cost.** One more index item per such waiter.

**Test.** `TestCoveredReservationNeedsNoScanBudget`.

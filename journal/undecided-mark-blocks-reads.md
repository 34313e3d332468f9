# An undecided transaction blocked the reads of its counter

**Found by** an independent check of the marks of undecided transactions, by a model.

**Symptom.** While a transaction waited for an unreachable group, reads of a counter that it credited in its home group ran into their
deadline. So did a reservation that its credit could not have satisfied.

**Cause.** Reads and reservations shared one queue, which stops at the first blocked waiter. To keep that order, a read that had been
queued behind any prepare also waited for the marks. A mark had no amount.

**Fix.** Reads ignore marks. A reservation that waits only for marks has a separate queue, and waits only if the marked credits and
reservations cover what it lacks, or if there are at least 64 marks.

**Cost.** One more seek for each mark.

**Test.** `TestUndecidedTransactionDelaysOnlyReservationsThatItCanSatisfy`.

# Early lock timeouts of transactions that hold no lock

**Found by** an independent check of client histories, by a model. Its checker assumed that only a holder can be in a deadlock, and reported two early timeouts.

**Result: no bug.** A `Get` waits for an exclusive request that is queued before it, and that request for the holders. It can thus be in a cycle, and have the
earliest timeout. A load of only locks repeated the report three times. Each was a `Set` whose error named a deadlock. The errors of the original two were not examined.

**Tests.** `TestDeadlockThroughAQueueEndsTheEarliestTimeout` and `TestQueuedWaiterIsNoVictimWithoutACycle`.

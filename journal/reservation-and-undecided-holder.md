# A reservation's result depended on the holder's home

**Found by** an independent check of documented exceptions, by a model.

**Symptom.** A reservation got `insufficient_funds` while a finished holder in the same group awaited its decision. With the holder in
another group, it waited and succeeded.

**Cause.** The home group no longer prepares, so nothing marked the counters of its finished transactions.

**Fix.** Under format version 4 it marks them (`undecided.go`), and a reservation that would fail waits for the earlier marks.

**Cost.** One hash, insertion and deletion per counter of a transaction in its home group.

**Tests.** `TestReservationWaitsForAnUndecidedLocalOrPreparedHolder`. `TestNoCommitWithoutDecisionAndDeadlineReleasesFunds` has its original
expectation again.

**Failed attempt.** Marks by the ordinary address hash needed special handling of collisions, in which random steps found a livelock
and a lost wake-up. The key is now a cryptographic hash.

# A prepared counter blocked reads during an unrelated outage

**Found by** an independent check of the engine, by a model.

**Symptom.** While group 2 was down, a transaction of group 0 credited counters of groups 1 and 2. Reads and failing reservations in group 1 waited
until their deadline.

**Cause.** They waited for the outcome of each prepared transaction, because its commit might have been reported.

**Fix.** The participant sends the home of a lasting prepare a barrier every 100 ms (`prepare_barrier.go`). The answer follows every earlier COMMIT, and
the barrier raises the home's clock. Whatever is still prepared then commits after, and above the timestamp of, every read that preceded the barrier.
That also holds for snapshot reads, and for a home with format version 3. A reservation that the outcome may cover still waits, as it does in the home group.

**Cost.** One index item per prepare. Such a read takes up to 200 ms and a round trip, and a snapshot read twice that.

**Tests.** `TestUnreachableParticipantDelaysNoReadInAThirdGroup`, `TestReadPassesOnlyThePreparesOfAHomeThatAnswers` and
`TestUndecidedCreditOfAnyHomeDelaysOnlyReservationsThatItCovers`. `TestReadOfBusyKeyEndsWhileCommitsAreSlow` now delays the link instead of the
attestations, because a read no longer waits for those.

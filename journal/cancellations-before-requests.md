# A step's requests preceded its cancellations

**Found by** an independent check of transaction semantics, by a model.

**Symptom.** A reservation failed because of a cancelled branch's, and a `Select` with a private case reordered messages. A private
channel lost the value that it had assigned to a cancelled branch.

**Cause.** `Apply` issued all operations of a step before it cancelled any. `cancelBranch` dropped an undelivered value.

**Fix.** Under format version 4 earlier operations are cancelled first, and a request that its own step cancels is not sent. A private
channel takes the value back at its original position, and serves its waiters after all cancellations.

**Cost.** The fix of private channels needs a rebuilt executable. A transaction that has already lost a value may be refused a
migration to it.

**Tests.** `TestCancelledReservationDoesNotBlockTheNextOne`, `TestPrivateCaseDoesNotReorderMessages`, and in `reprisetest`
`TestPrivateChannelKeepsTheValuesOfCancelledBranches` and `TestValueOfACancelledBranchReachesAnotherWaiter`.

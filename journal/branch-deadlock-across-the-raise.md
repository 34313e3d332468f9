# A branch deadlock from format version 3 outlasted the raise

**Found by** an independent check of the fixes for waits on real processes, by a model.

**Symptom.** Under format version 3, a transaction got a lock while its second branch was queued behind another transaction. Both waited until a lock timeout, also after the raise to 4.

**Cause.** Only a grant under version 4 promoted the other requests of its transaction. A probe of the second branch found no other holder.

**Fix.** Under version 4, a probe that reaches such a waiter promotes it and serves the queue. No transaction gets a timeout. Version 3 is unchanged, because its logs must replay.

**Test.** `TestProbePromotesAHolderThatWaitsBehindAnotherWaiter` failed before.

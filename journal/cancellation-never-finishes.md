# A slowly retried cancellation was always refused

Found by an independent tester, a model. [Barriers](cancellation-overtakes-work-in-flight.md) introduced it.

**Symptom.** With a round trip of 0.6 s between groups, 10 of 10 batched attempts at intervals of 3 s got `overloaded`.

**Cause.** An attempt after a pause of 2 s required a new barrier, and the wait for barriers counted toward no bound.
Reading showed two more endless waits: the gate forgot all attempts after two minutes, and it waited for a participant's queue of chunks to be empty.

**Fix.** A retry keeps its barrier, and barriers share the 2 s of requests. The leader keeps the progress until the transaction ends.
It resets it once, after a pause of a minute, because a new cancellation may follow an abandoned one. Queued chunks count only until a barrier has passed.

**Cost.** A cancellation can overtake a remote message that was acknowledged after an earlier, refused attempt. Under format version 3, chunks delay it for only 2 s.

**Tests.** `TestCancellationFinishesAtAnyRetryInterval` failed before the fix. `TestCancellationWaitsOnlyForChunksBeforeItsBarrier` was written with it.

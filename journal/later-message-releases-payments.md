# Later messages released payments during a cancellation

Found by an independent tester, a model. It was a gap in [the suspension of idempotent payments](cancellation-lets-idempotent-payments-leave.md).

**Symptom.** One branch made 30 idempotent payments, and another received a message every 100 ms. Up to 7 payments left after `Cancel`, which then succeeded.

**Cause.** Any message began a new round of exempt requests, even one that was accepted after the cancellation, and even for a fetch that was issued before it.
A reply did not end the round if its fetch was older than the receive.

**Fix.** Every reply ends the round, and an unsent fetch is judged by the record from which it was issued. From format version 4, `Apply` notes the first granted message that
was accepted after the cancellation request. No fetch after it is exempt, also under a new leader. The position in the record cannot replace the accept time,
because an earlier message may be buffered or in transit. An answer from another group therefore carries that time.

**Cost.** About 9 bytes per such answer. Until the owner has answered a barrier, its times get the usual margin of 250 ms for clock skew.
The record does not name branches, so the known issue of a reply to another branch now covers any reply, and a later message.

**Tests.** `TestOnlyMessageBeforeCancellationReleasesPayment` and `TestMessageToOtherBranchReleasesNoPayment` failed before.

**Still open.** Format version 3 has no request whose time could be compared, so there a later message still releases the requests that it leads to.

**Found on the way.** The simulator's seed 800641 made the gate read a record with a flipped bit, and the leader panicked. Such a record now exempts no request.

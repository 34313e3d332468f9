# Maintenance turned a rejection into an unknown outcome

**Found by** a review of the promise check's exemptions, by a model.

**Symptom.** After SIGTERM to a leader, an idempotent request that the service rejects ended with `ErrOutcomeUnknown`, although no reply was lost.

**Cause.** The entry that issues an idempotent request also claims it. The next leader therefore assumes that it was processed, even if it was never sent, and cannot
trust a later 4xx. The handover waited only for requests that are not idempotent.

**Fix.** After those replies, the leader pauses idempotent requests, waits for those in flight and for confirming retries, and releases the claims of the others.
Waiting alone cannot suffice, because steps issue requests until the term ends. So its entries now carry `requires_fetch_claims`, and their requests have no claim.
This applies from format version 4, and so does the promise check, whose exemption is gone for that version.

**Cost.** Idempotent requests wait during a handover, which takes up to 1 s longer. The limit is 250 ms while a waiting fetch has a timeout.

**Still open.** A slower rejection remains uncertain (`TestKnownIssueMaintenanceMakesASlowRejectionUncertain`). Waiting for the endpoint's whole `timeout` was rejected: one
unanswered request would stop all others for 10 s in every shutdown. A leader that leaves a slow machine waits only if it has recently claimed a request.

**Tests.** `TestShutdownKeepsRejectionsCertain`, `TestSlowIdempotentRequestBarelyDelaysAFetchWithATimeout`, and the defect "uncertain rejection after a handover" of the promise check.

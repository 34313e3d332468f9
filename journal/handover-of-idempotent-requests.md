# Maintenance turned a rejection into an unknown outcome

**Found by** a review of the promise check's exemptions, by a model.

**Symptom.** After SIGTERM to a leader, an idempotent request that the service rejects ended with `ErrOutcomeUnknown`, although no reply was lost.

**Cause.** The entry that issues an idempotent request also claims it. The next leader therefore assumes that it was processed, even if it was never sent, and cannot
trust a later 4xx. The handover waited only for requests that are not idempotent.

**Attempt, undone (6413590f).** After those replies, the leader paused idempotent requests, waited up to 1 s for those in flight, and released the claims of the others.
Waiting alone cannot suffice, because steps issue requests until the term ends. So its entries carried a flag, and their requests had no claim.
An independent check of that change, by a model, found on real processes:

- The pause lasted while the node finished its writes, and a cancellation waited for a paused request. 30 of 30 unrelated fetches with a timeout of 500 ms failed
  (`TestCancellationDuringAHandoverDelaysNoOtherFetch`).
- The drain released a request whose surplus 429 only that leader remembered. It was processed, and got `ErrFetchFailed`, 3 of 3 (`TestHandoverKeepsTheClaimAfterASurplusRefusal`).
- Of a backlog of 100,000 unsent requests, 59,000 still got `ErrOutcomeUnknown`.

Failed fetches in ordinary maintenance are worse than an unknown outcome for a rejected one. Another attempt must bound the pause independently of the node's writes.
Waiting for the endpoint's whole `timeout` was rejected: one unanswered request would stop all others for 10 s in every shutdown.

**Still open.** `TestKnownIssueMaintenanceMayMakeARejectionUncertain`.

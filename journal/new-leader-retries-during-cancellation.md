# A new leader retries a failed request during a cancellation

Found by an independent check of [the fix for retries](cancellation-overtakes-requests-in-flight.md#retries-during-the-wait), by a model. It also occurred before that fix.

**Symptom.** A cancellation waits for a payment, and the client does not retry it. The payment gets a 503 with `Retry-After: 2`, and the leader gets SIGTERM.
On real processes, the service processed the new leader's retry and the transaction ended with `cancelled`, in 20 of 20 cases. Without the leader change, no retry left.
[The API](../docs/api.md#cancel) permits that retry only while the cancellation waits for other work.

**Cause.** `needsRetryCheck` depends on `isSent` and `AttemptCount`, which cover only the present leader's attempts. It ignores the logged `RetryTime`.
A failure without `Retry-After` is not always logged.

**Fix.** An inherited `RetryTime` counts as a failure that the gate has yet to check. In the original case, the service then processed no retry in 60 of 60 transactions. `Apply` is unchanged.

**Test.** `TestNewLeaderDoesNotRetryDeferredRequestDuringCancellation` failed before.

**Still open.** The leader can stop between a failure without `Retry-After` and the check of its retry (`TestKnownIssueNewLeaderRetriesFailedRequestDuringCancellation`).
The log then equals that of a request that was in flight. Treating both as failed would let a cancellation overtake a message at each such leader change, so that was not built.

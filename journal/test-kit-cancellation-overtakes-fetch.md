# A cancellation in `reprisetest` did not wait for a fetch

Found by an independent check of the clients, by a model.

**Symptom.** A program received a proof and fetched a quote with 100 ms of latency. A real cluster refused the following cancellation and committed, in 4 of 4 runs. In `reprisetest` the cancellation won.

**Cause.** `TryCancel` logged the cancellation at once, without the leader's wait for the fetches that follow a message.

**Fix.** If the record has a message and a request is in flight, `TryCancel` logs the claims of those requests and a cancellation request. It then skips
time until no request is in flight, for at most 2 s, and withholds new requests. `engine.GetMessagePhase` and the suspension rules of Apply are the cluster's own.
The leader's `cancellationGate` is not reused, because it needs the leader's schedulers and proposal queue. The kit repeats its limit of 2 s.

**Comparison.** Ten programs ran once each on five node processes of one group, with an endpoint that is not idempotent: the nine cases of the first test below,
with latencies of 0.3 to 3 s, and a fetch without a message. In all ten, the answer to the cancellation, the status and the number of requests were the kit's.
With an idempotent endpoint, nine were.

**What remains.** A mock cannot be declared idempotent, so the kit suspends every new request. In the tenth case, a second branch issued a request after the message and
before any reply. The cluster sent it and committed, and the kit cancels. That needs a new setting of `Mock`.

**Tests.** `TestCancellationWaitsForFetchAfterMessage` and `TestConcurrentCancellationWaitsOnlyForEarlierMessages` fail without the fix.
`TestCancellationInterruptsFetchWithoutMessage` covers the case that must not wait.

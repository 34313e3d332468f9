# A cancellation in `reprisetest` does not wait for a fetch

Found by an independent check of the clients, by a model. It is open, and no fix was attempted.

**Symptom.** A program received a proof and fetched a quote with 100 ms of latency. A real cluster refused the following cancellation and committed, in 4 of 4 runs. In `reprisetest` the cancellation won.

**Cause.** `TryCancel` logs the cancellation at once, without the leader's wait for the fetches that follow a message.

**Test.** `TestKnownIssueTestKitCancellationOvertakesFetch`.

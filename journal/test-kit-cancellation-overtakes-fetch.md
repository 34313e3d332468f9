# A cancellation in `reprisetest` does not wait for a fetch

Found by an independent check of the clients, by a model. It is open.

**Symptom.** A program received a proof and fetched a quote with 100 ms of latency. A real cluster refused the following cancellation and committed, in 4 of 4 runs. In `reprisetest` the cancellation won.

**Cause.** `TryCancel` logs the cancellation at once, without the leader's wait for the fetches that follow a message.

**Failed attempt.** Commit `53c07b2a` let `TryCancel` skip up to 2 s for the requests in flight. An independent check, by a model, found that 29 of 32 single cancellations
then matched a cluster. But of two cancellations in `RunConcurrently`, the first skipped time before the second was logged, so the second contract paid and committed.
A cluster and the earlier kit cancel both. A mock also cannot be declared idempotent, which the cluster's wait depends on. The commit was undone.

The same check found that `Sleep(0)` or `After(0)` after the reply commits on a cluster, and is cancelled in the kit with or without that commit.

**Test.** `TestKnownIssueTestKitCancellationOvertakesFetch`.

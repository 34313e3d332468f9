# A cancellation delayed its whole batch by 3 s

Found by an independent check of recent fixes, by a model. [Waiting for the outcome](cancellation-before-outcome.md) introduced it.

**Symptom.** With a participant unreachable, the starts and messages in the same `Submit` as a cancellation were answered after 3 s.

**Cause.** The leader kept the request until the abort was reported with `release_pending`.

**Fix.** After 0.5 s the leader answers that cancellation with `outcome_unknown`. It refuses retries with `overloaded` at once, without a log entry, until the outcome is reported.
The receiving node repeats a single cancellation itself, so a `Cancel` call still succeeds. An early success was rejected, because the client could then find the transaction open and its funds reserved.

**Cost.** The batch still waits those 0.5 s. `outcome_unknown` makes a Go client try another node once, and its successful retry reports `Duplicate`.

**Tests.** `TestCancellationWithUnreachableParticipantDoesNotBlockItsBatch`, which failed before as a known issue, and `TestForwardingRouterRetriesOnlyASingleCancellation`.

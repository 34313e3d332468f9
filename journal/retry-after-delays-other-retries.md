# Requests that waited for Retry-After delayed other retries

Found by an independent check of clients and connectors, by a model.

**Symptom.** With 150,000 requests waiting for a `Retry-After` of an hour, the retry of another request to that endpoint took up to 19.4 s. A timeout of 5 s passed first.

**Cause.** Each waiting job returned to the paced backlog every 5 s, and used its credit only to be postponed again.

**Fix.** The timer postpones such a job itself. The job enters the backlog once it is due, has ended, or needs another action. In the original case, the slowest of 12 transactions with a retry then took 101 ms.

**Tests.** `TestJobEntersBacklogOnlyAfterRetryAfter` failed before. `TestEndedJobDoesNotWaitForRetryAfter` covers the end of the operation.

**Not changed.** Requests that are held, suspended or have an unverified reply still pass through the backlog. Their effect on other retries was not measured.

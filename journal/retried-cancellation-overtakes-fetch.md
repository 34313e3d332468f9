# A retried cancellation overtook an acknowledged message

Found by an independent check of recent fixes, by a model.

**Symptom.** Behind a backlog, 11 to 18% of the cancellations aborted a contract that fetched after its acknowledged message.

**Cause.** The [cancellation gate](cancellation-behind-backlog.md) waited for requests in flight only within an attempt that it had delayed. Each retry began anew.

**Fix.** The gate remembers the delay per transaction. It waits for endpoints and other groups for 2 s in total, so a hung endpoint cannot prevent a cancellation.

**Cost.** Such a cancellation takes those 2 s instead of 0.5 s, plus the client's backoff.

**Test.** `TestRetriedCancellationWaitsForRequestInFlight`, written after the fix. In one run of the original load, 3 of 1,000 cancellations still won, against 109 to 184.

A request that was in flight at the first attempt needed [a further fix](cancellation-overtakes-work-in-flight.md).

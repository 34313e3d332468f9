# A waiting cancellation let 16 payments leave

Found by an independent tester, a model. [Waiting for requests in flight](cancellation-overtakes-work-in-flight.md) introduced it.

**Symptom.** `Cancel` during the first of 50 non-idempotent payments let 15 or 16 more reach the service, and then aborted the transaction.

**Cause.** The gate waited for every fetch of a transaction that had ever received a message, and nothing stopped the next one.

**Fix.** Earlier patches had no stated rule. The gate now has three, in order of precedence:

1. While a cancellation waits, its transaction sends no new non-idempotent request.
2. The wait ends.
3. The cancellation follows the work that was enabled before its first attempt.

The leader claims no such request from the arrival of an attempt on, and the gate does not wait for an unclaimed one. After a refusal the suspension
lasts until 5 s after that arrival, which covers the backoff between attempts. A sleep or timeout after a message ends that message's work.

| Option | Assessment |
|---|---|
| Admit the cancellation when a check sees the next request | The claim can fall between two checks or two attempts. |
| Let the leader finish a cancellation after it has answered | Needs no 5 s, but no retry could tell whether its call had caused the abort. |

**Cost.** A cancellation beats an earlier message whose handling needs an unsent non-idempotent request, as in the previous release.
A refused one that is never retried delays such a request by up to 5 s. A later retry can abort the transaction after it. Idempotent requests still leave within the gate's bounds.
During 100,000 cancellations, the longest contract of another client took 1.3 to 1.6 s instead of 1.1 to 1.2 s (three alternating runs each, busy machine).
In a further run, beside the simulator tests, it took 2.6 s, and 1 of 200 contracts missed its deadline of 2 s.

**Tests.** `TestNoNonIdempotentRequestFollowsCancellation` counted 18 and 20 requests before the fix, instead of 1 and 0.
`TestRefusedCancellationWithoutRetryOnlyDelaysRequest` covers the end of the suspension.

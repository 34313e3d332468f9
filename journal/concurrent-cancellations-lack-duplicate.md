# Two cancellations of one transaction both lacked `duplicate`

Found by an independent check of the core, by a model.

**Symptom.** With 12 concurrent calls of `Cancel` and a message from another group, two calls reported the abort as their own for 4 of 100 transactions.

**Cause.** The gate forgot the logged request when it admitted an attempt. Before that cancellation was applied, another attempt found new work and logged a second request.
The attempt that ends a request is no duplicate, because `Apply` may have completed the request for it. Here two attempts did.

**Fix.** The gate keeps the transaction in `proposedNumbers` until the cancellation is applied, and admits further attempts at once.
They follow the first in the log, so they overtake nothing. `Apply` is unchanged.

**Rejected.** A flag in `targetProgress` would keep memory for a minute for each transaction of a bulk cancellation.

**Cost.** One map element and one callback per unapplied cancellation.

**Test.** `TestAttemptBehindProposedCancellationEndsNoRequest` fails without the fix.

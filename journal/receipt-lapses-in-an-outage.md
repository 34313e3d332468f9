# A retained message was accepted twice after an outage

**Found by** an independent test, by a model. Over an hour after the default TTL had ended in an outage, the repetition of a buffered message was accepted, and both were received.

**Cause:** the receipt was renewed only with the TTL: after the timer had fired and another group had reported a receiver. It lapsed before either.

**Fix:** the history lets no receipt lapse behind an overdue timer of the queue of TTLs. A timer that fires or is removed over 15 minutes late renews the receipt,
and an unanswered query has a timer of its own. Renewing at every expiry was rejected, because it writes a receipt for each message that nobody wants.

**Cost:** one timer per query, and one seek per applied batch.

**Test:** `TestRetainedMessageStaysADuplicateAfterAnOutage`.

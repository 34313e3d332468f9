# One publisher with a subscriber blocked all senders

Found by an independent check of recent fixes, by a model.

**Symptom.** A sender published values that its only subscriber's filter rejected, up to twice the buffer limit. Other senders then got `overloaded`.

**Cause.** Keys with a subscriber were exempt from the per-sender limit, because the owner of a key does not know the filters of other groups.

**Fix.** The per-sender limit applies to these keys from 1.5 times the buffer limit.

**Cost.** That sender's publications for waiters of other groups are refused from 1.5 times the limit instead of twice.

**Test.** `TestSubscribedPublisherLeavesBufferCapacityForOtherSenders`.

**Still open.** A waiter in another group does not exempt a publication from these limits (`TestKnownIssueFullBufferIgnoresWaiterOfOtherGroup`).

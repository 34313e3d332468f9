# One publisher with a subscriber blocked all senders

Found by an independent check of recent fixes, by a model.

**Symptom.** A sender published values that its only subscriber's filter rejected, up to twice the buffer limit. Other senders then got `overloaded`.

**Cause.** Keys with a subscriber were exempt from the per-sender limit, because the owner of a key does not know the filters of other groups.

**Fix.** The per-sender limit applies to these keys from 1.5 times the buffer limit.

**Cost.** That sender's publications for waiters of other groups are refused from 1.5 times the limit instead of twice.

**Test.** `TestSubscribedPublisherLeavesBufferCapacityForOtherSenders`.

**Second fix.** A publication is exempt from these limits if another group subscribes to its key and the key has no listed publication.
A contract that waits on a topic key of its own thus gets its first publication during a shortage. Tests:
`TestFullBufferAdmitsFirstPublicationForOtherGroup`, `TestOnlyFirstPublicationCountsAsAwaitedByOtherGroup`.

Its cost: the buffer can exceed its limits by one publication per such key, even if the filter rejects it, and by one more per look-up that is in flight.

**Still open.** Further publications on that key are not exempt (`TestKnownIssueFullBufferIgnoresWaiterOfOtherGroup`). To admit them all would
remove the bound, and to admit the matching ones needs the filters of the other groups.

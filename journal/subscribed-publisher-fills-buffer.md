# One publisher with a subscriber blocked all senders

Found by an independent check of recent fixes, by a model.

**Symptom.** A sender published values that its only subscriber's filter rejected, up to twice the buffer limit. Other senders then got `overloaded`.

**Cause.** Keys with a subscriber were exempt from the per-sender limit, because the owner of a key does not know the filters of other groups.

**Fix.** The per-sender limit applies to these keys from 1.5 times the buffer limit.

**Cost.** That sender's publications for waiters of other groups are refused from 1.5 times the limit instead of twice.

**Test.** `TestSubscribedPublisherLeavesBufferCapacityForOtherSenders`.

**Failed attempt (cf893620).** A publication was exempt from these limits if another group subscribed to its key and the key had none yet.
An independent check, by a model, published one unmatched message of 60 kB on each of 3,000 such keys. The buffer reached 6.1 times its limit, and both groups
refused all starts. The change was undone; `TestUnmatchedPublicationsOfOneSenderRefuseNoStart` keeps the bound.

**Still open.** A waiter in another group does not exempt a publication from these limits (`TestKnownIssueFullBufferIgnoresWaiterOfOtherGroup`).
To admit only the matching ones needs the filters of the other groups.

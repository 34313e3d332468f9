# A subscriber with format version 3 timed out behind a fence

**Found by** an independent check of a partly raised cluster, by a model.

**Symptom.** While the home of a prepared publication was down, a wait timed out on a later, acknowledged publication.

**Cause.** Format version 3 has no prepared copies, so the owner sent that subscriber nothing behind the fence, but still confirmed its timeouts.

**Fix.** A later publication now passes the fence and marks it. A marked publication takes a new position at its commit, so all groups see one order.

**Rejected: delaying the timeout.** That version's notice names no key, so every timeout of the subscriber's group would wait for the outage.

**Cost.** On such a key, a program's publication has the order of format version 3: that of the arrival of its commit.

**Test.** `TestSubscriberOfVersion3ReceivesAPublicationBehindAFence`.

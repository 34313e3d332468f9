# A subscriber with format version 3 timed out behind a fence

**Found by** an independent check of a partly raised cluster, by a model.

**Symptom.** While the home of a prepared publication was down, a wait timed out on a later, acknowledged publication.

**Cause.** Format version 3 has no prepared copies, so the owner sent that subscriber nothing behind the fence, but still confirmed its timeouts.

**Fix.** A later publication now passes the fence and marks it. A marked publication takes a new position at its commit, so all groups see one order.

**Rejected: delaying the timeout.** That version's notice names no key, so every timeout of the subscriber's group would wait for the outage.

**Cost.** On such a key, a program's publication has the order of format version 3: that of the arrival of its commit.

**Test.** `TestSubscriberOfVersion3ReceivesAPublicationBehindAFence`.

## That order outlasted the raise

**Found by** an independent check of upgrades, by a model.

**Symptom.** After all groups were raised, subscribers got a client's publication before that of a commit which had been reported earlier: 11 times in 52 restarts of a leader.

**Cause.** The owner learned a group's version only from a new request or subscription. A group that merely kept waiting counted as version 3 forever.

**Fix.** Each group with subscriptions or subscribers announces its raise to the others, which answer. That costs up to four small messages per pair of groups, once.

**Test.** `TestSubscriptionOfVersion3KeepsTheOrderOfCommitsAfterTheRaise`, which fails without the fix.

## A restore announced no raise

**Found by** an independent check of that fix, by a model.

**Symptom.** After the restore of a version 3 backup, the same inversion occurred 8 times in 58 restarts of a leader.

**Cause.** `MarkRestored` raises the version outside the log, so `Apply` never saw a raise.

**Fix.** The entry that ends the restore's pause announces the version too, also for a version 4 backup, which may contain an incomplete exchange.

**Test.** `TestRestoredSubscriptionKeepsTheOrderOfCommits`, which fails without the fix.

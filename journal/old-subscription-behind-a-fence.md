# A subscription of format version 3 lost a publication

**Found by** an independent check of the fences across an upgrade, by a model.

**Symptom.** Waiters missed a publication whose TTL ended while an earlier, prepared publication was undecided.

**Cause.** A subscriber that a fence has stopped catches up like a new one, and gets an expired publication only if its start time
precedes the expiry. Format version 3 stored no start time.

**Fix.** A subscriber that had caught up before the fence stopped it gets every later publication, whatever its expiry.

**Test.** `TestSubscriptionOfVersion3GetsAPublicationThatExpiresBehindAFence`.

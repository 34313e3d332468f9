# A program's message outlived its TTL

**Found by** an independent check of client histories, by a model.

**Symptom.** After an outage of the owner, receivers got messages with a TTL of 1 s up to 10.7 s late.

**Cause.** The TTL began when the owner applied the COMMIT.

**Fix.** The COMMIT carries the home group's time, and the TTL counts from there. The owner limits that time to the interval between its prepare and
the arrival, so without a delay a wrong clock has almost no effect. A wait that began before the expiry still gets the message. A publication can now be
expired on arrival, so it is also kept for subscribers that are catching up.

**Cost.** One more field in the COMMIT of a sender.

**Test.** `TestTTLOfAProgramMessageCountsFromItsCommit`.

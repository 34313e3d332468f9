# A failed group's expired waits delay each message of their key

**Found by** an independent check of the core, by a model.

**Symptom.** After 20,000 waits of a failed group had expired on a channel key, a send and a receive in the key's healthy group took 0.9 to
1.6 s, against 0.17 s on another key.

**Cause.** The key's owner has no timer for a `Select` of another group, so each wake-up visits all expired waiters.

**Fix.** None, and none was tried. The owner would have to remove such waiters itself, which changes the protocol for timeouts.

**Test.** `TestKnownIssueExpiredRemoteWaitsDelayEachMessage`.

# A new leader skipped an equally loaded replica

**Found by** an independent check of the leader's scheduling, by a model, as a lead. It was reproduced in the simulator only.

**How it showed.** The leader crashed while one follower was still replaying. Its successor committed without that follower.

**Cause.** The others answered at once with their stored results, so the load allowance, a multiple of the majority's time, was zero.

**Fix.** An attestation reports how long its reused replays took, and the leader counts that as the majority's time.

**Cost.** One field in a peer message, which the previous release ignores.

**Test.** `TestNewLeaderAwaitsAnEquallyLoadedReplica`, which fails without the fix.

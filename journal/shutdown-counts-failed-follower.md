# A graceful stop counted on a follower whose disk had failed

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** With one follower's disk full, SIGTERM to all nodes 0.3 s apart aborted 20 of 20 contracts whose payments were processed.

**Cause.** The leader releases a stopping follower if a majority remains. It counted voters, and a node that cannot write its log is still one.

**Fix.** A follower counts only if its status has every entry that the leader had applied at its previous status.

**Cost.** With delayed followers, a stop now pauses non-idempotent requests until their replies are logged.

**Test.** `TestShutdownDoesNotCountOnAFollowerWithAFullDisk`, which failed before the fix.

# A graceful stop counted on a follower whose disk had failed

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** With one follower's disk full, SIGTERM to all nodes 0.3 s apart aborted 20 of 20 contracts whose payments were processed.

**Cause.** The leader releases a stopping follower if a majority remains. It counted voters, and a node that cannot write its log is still one.

**Fix.** A follower counts only if its status has every entry that the leader had applied at its previous status.

**Cost.** With delayed followers, a stop now pauses non-idempotent requests until their replies are logged.

**Test.** `TestShutdownDoesNotCountOnAFollowerWithAFullDisk`, which failed before the fix.

## A failure after the last entry

**Found by** a later independent check of the operator's tools, by a model. In an idle group, the disks of two followers failed during 10 payments, and a third follower got SIGTERM.
It exited at once, and all 10 contracts aborted with `outcome_unknown`.

**Cause.** Only an entry after the fault makes a follower delayed. Likewise, a follower that had crashed counted until its status was 2 s old.

**Fix.** The leader proposes an entry after each announcement, and releases the follower once a remaining majority has applied it. Followers that do not apply it become
delayed or lose their status, which begins the pause.

**Cost.** A follower's stop takes one log entry and about two more status intervals of 200 ms.

**Tests.** `TestShutdownDoesNotCountOnFollowersThatFailedAfterTheLastEntry`, which failed before the fix, and `TestFollowersOfAHealthyMajorityStopBeforeTheReply`.

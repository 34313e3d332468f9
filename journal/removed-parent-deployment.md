# A parent aborted because its child's group had removed its deployment

**Found by** an independent check of recent fixes, by a model: a chain of children ended with `invalid_argument` during a failover.

**Cause:** the groups report their open transactions at different times, so all can report none while a chain moves among them. The previous
release does not ask the other groups at all. The [fallback](child-start-after-rollback.md) then had no executable.

**Fix:** `Apply` never removes a deployment with an open transaction, so the parent's own group always has it. The child's leader downloads it from
there, stages it, and repeats the check once a majority stores it. It logs the copy, and a warning for each failed attempt. A consistent cut
of the lists was rejected, because it would not repair earlier removals.

**Cost:** the parent stays prepared during the copy, which takes 5 s longer for each node of its group that is down. The race in the lists remains, and now costs
a copy. A pause [missed the child's group](paused-fallback-ran.md).

**Tests:** `TestRollbackAbortsNoParent`, `TestChainOfChildrenKeepsItsDeployment`.

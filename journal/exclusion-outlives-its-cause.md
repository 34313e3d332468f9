# An exclusion outlived a change of leader or of the machine

**Found by** an independent check of the fix for [skipped replicas](replicas-skipped-under-load.md), by a model.

**How it showed.** In the simulator, each new leader restarted an exclusion's 10 minutes, and a replica on a new disk stayed excluded and unready.

**Cause.** Only the leader's memory had the time of the last ignored dissent, and an exclusion names a slot, not a machine.

**Fix.** An ignored dissent proposes the exclusion again once it is two minutes old. A new leader counts from that replicated time, but observes the replica for at
least a minute. After the leader has seen the excluded replica as a non-voter, its first agreement ends the exclusion. `Apply` is unchanged.

**Rejected.** Renewing at every dissent would have kept the exclusion from ever moving to another replica, which needs an age of one minute.

**Cost.** After a change of leader an exclusion can end two minutes early.

**Tests.** `TestNewLeaderContinuesTheExclusionTimeout` and `TestRebuiltReplicaIsExcludedOnlyUntilItAgrees`, which replace two expected failures.

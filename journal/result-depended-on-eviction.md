# Healthy replicas diverged, and a group without a common hash hung

**Found by** an independent test, by a model.

**Symptom.** After held transactions were terminated or migrated, replicas had different state hashes. If all five differed, the group hung without an alarm.

**Cause.** A cell stored `PrepareTime` only for a prepared participation, and `OverflowCheck` only for one with effects. A revoked prepare left
them set, so they survived only on replicas where the record stayed decoded. The comparison of hashes acted only once two replicas agreed.

**Fix.**

- The encoding of a field no longer depends on another field. A revoked prepare also clears its time.
- The simulator's reference replica evicts each record after each command, or at the end of the entry if the result points to it. The five others do not.
  Eviction on one of the five was rejected: it would remove the decoded records that the fault tests damage.
- Every 64 entries, that replica is loaded from segments without their bodies, and `statediff` compares each table and index by reflection.
  That is the kind of the lost index of later stages, which an earlier commit fixed. It found no further difference.
- A replica that sees three or more hashes, all different, raises `diverged` and restarts from its disk after 3 s. That discards nothing.
  If the replays differ again, the alarm returns, and the remedy is a restore.

**Tests.** `TestNoResultDependsOnWhereARowIs` on real processes, `TestCellKeepsEachFieldIndependentlyOfTheOthers`, `TestRandomStepsDoNotDependOnEviction` and
`TestGroupWithoutACommonHashRaisesAnAlarmAndReloads`. The last one runs only in the simulator, because no known input makes real replicas differ.

**Cost.** Two bytes in the cell of a prepared participation.

# A restore advanced the timers of a lost group

**Found by** an independent test, by a model.

**Symptom.** One group was lost 25 s before the other stopped. At the restored cluster's first start, 20 of 20 contracts with 17 s left timed out, before any client could repeat its proof.

**Cause.** Every group's timer clock stopped at the latest time of any group, for backups too.

**Fix.** Each stops at its own time. Groups exchange timeouts and deadlines as durations, so their clocks may differ. Setting all to the earliest time was rejected, because a clock would run backward.

The start of a service's list had used that timer clock too. If it lagged after an earlier restore, the list began before the answered keys, and gave false orphans. It now uses the cut's log time, a new field.

**Test.** `TestRestoredTimersStandAtTheirOwnGroupsCut`.

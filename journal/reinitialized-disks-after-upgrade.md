# Disks of the previous release did not reveal initialized peers

**Found by** a model's review of the fix for [initialized disks](reinitialized-disks.md), in the consensus simulation.

**How it showed.** Three initialized disks and two that had last run the previous release elected a leader, which overwrote committed entries.

**Cause.** That release stores no used slots, and a missing file counted as none.

**Fix.** A node now creates the file before its first log entry. A log without the file therefore comes from an earlier release, and all four peers count as used.

**Cost.** One synced write at the first start. If two nodes never received an entry under the previous release and a third loses its disk, the group waits for an operator:
nothing distinguishes that from three lost disks. Survivors that still run the previous executable report no used slots.

**Test.** `TestSurvivorsWithoutUsedSlotsRefuseReinitializedDisks`.

# The simulator ran no upgrade

**Found by** an independent reading of the project's history, by a model.

**Symptom and cause.** The random schedules that raised the format version were removed when version 2 became a frozen package. The end-to-end test of the rolling
upgrade had the same code on both sides.

**Fix.** One seed in five above 800,000 starts at version 3 and raises each group to 4 at its own time, under the usual faults. That range leaves the fixed and the
regression seeds as they are. `TestUpgradeSchedules` runs 150 of them, which all passed at once. `TestRollingUpgradeUnderLoad` now also starts from the executables of commit `cfa96f1`.

**Open.** No random schedule converts a state of version 2 (`TestKnownIssueRandomSchedulesNeverConvertVersion2`). That needs disks that the first release has written.

# A group without a majority state names no remedy if one replica has halted

Found by an independent check of a changed test, by a model. It is open, and no fix was attempted.

**Symptom.** A partition of 3 s preceded the upgrade of damaged data. In 3 of 4 runs one replica was outvoted and halted, and the others were split 2:2. The group answered nothing, and no alarm named the remedy. The documented remedy worked in 3 of 3 runs, with unchanged outcomes.

**Cause, from the code.** `checkRepairedHashes` needs five reports, and the halted replica sends none.

**Test.** `TestKnownIssueUpgradeWithoutMajorityStateStalls` shows the stall. No test shows the missing alarm.

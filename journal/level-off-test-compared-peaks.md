# The test of a steady state compared random peaks

**Symptom.** `TestStateAndFilesLevelOffOverSeveralRetentionPeriods` had failed once. It runs one seed, which every change of the replica shifts. Of 60 seeds, 3 failed.

**Cause.** It is no leak: over 20 periods, the failing seeds returned to their earlier sizes. The test compared the largest of seven daily samples of two periods. A node's log is a sawtooth between
about 105 and 166 kB, and it has two snapshots while it replaces one. The jitter gives each node a random phase. In the failing samples, four nodes were near the top of their log, or three or four had two snapshots.

**Fix.** The test sums the samples, takes each while no node is replacing its snapshot, and compares the sixth and seventh period with the second and third. The limit is still 25%, over a longer distance.
All 60 seeds pass; the largest growth is 20%, for the bytes of snapshots.

**Wrong guess.** Sums of single periods were expected to suffice. The bytes of snapshots still differed by up to 29%.

# Thousands of waiting branches take quadratic time

**Found by** an independent check of the core, by a model.

**Symptom.** Each branch received one message. A message took 4.5 to 6.7 ms with 1,000 branches, and 55 to 59 ms with 9,000.

**Cause.** `insertEntry` charges 16 KiB per live branch against a cache of 32 MiB, and discards a larger execution.

**Fix.** None, and none was tried. The charge stands for real stacks, and a worker's memory determines the limits of its steps, so a larger
cache would affect other transactions.

**Test.** `TestKnownIssueManyBranchesExceedTheExecutionCache`.

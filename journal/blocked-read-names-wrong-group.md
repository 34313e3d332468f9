# A blocked read named the healthy group

**Found by** an independent check of the core, by a model.

**How it showed.** Of 40 reads that waited for the verdict of a failed group, 14 and 17 reported that the key's own group had no leader.

**Cause.** The coordinator allowed the leader 100 ms to report an expired session, but sessions expire at ticks of 200 ms.

**Fix.** It allows 500 ms.

**Test.** `TestExpiredSessionNamesTheHomeOfThePreparedTransaction` with a late tick, which failed before the fix.

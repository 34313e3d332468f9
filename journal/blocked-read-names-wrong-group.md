# A blocked read named the healthy group

**Found by** an independent check of the core, by a model.

**How it showed.** Of 40 reads that waited for the verdict of a failed group, 14 and 17 reported that the key's own group had no leader.

**Cause.** The coordinator allowed the leader 100 ms to report an expired session, but sessions expire at ticks of 200 ms.

**Fix.** It allows 500 ms.

**Test.** `TestExpiredSessionNamesTheHomeOfThePreparedTransaction` with a late tick, which failed before the fix.

## A read across groups also named the healthy one

**Found by** an earlier check, by a model, which left a test.

**Cause.** While the read waited for a silent group, its session in the healthy group expired after 5 s, before the coordinator's timeout of 5.5 s.

**Fix.** The coordinator ignores the expiry of a session that has answered the present phase.

**Cost.** Such a read fails up to 500 ms later. If the silent group answers within exactly that time, the error still names the expired session.

**Test.** `TestFailedReadNamesTheUnreachableGroup`, which failed before the fix.

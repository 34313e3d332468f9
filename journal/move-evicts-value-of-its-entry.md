# A move evicted a value that its own entry needed

**Found by** the simulator's seed 1500000022: `Apply` read a counter from the database. On a real node that blocks the state stage for one read.

**Cause.** A replica pins no value while its cache has all of them, because writes follow an entry's last command. The target of a move writes in the middle of an entry, which made the cache incomplete before a later `PREPARE`.

**Fix.** The source and the target of a move always pin the values of an entry.

**Test.** That seed in `regressionSeeds`. It failed before the fix, but a later change can alter what it does.

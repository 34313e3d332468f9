# A clock 1.9 s behind made deadlines late

Found by an independent check of clocks, by a model.

**Symptom.** With two followers stopped and one clock 1.9 s behind, a proof that came 1.5 s after the deadline committed.

**Cause.** Among three readings the estimate is the lowest, and only a clock more than 2 s behind the log is left out. The log time
loses 1% while it is ahead of the estimate, so it reached the slow clock after 190 s.

**Fix.** The estimate never falls below the last time on which the clocks agreed, plus the monotonic time since, less the drift allowance of 0.01%.
Leaving the slow clock out instead was rejected: a delayed sample of the only correct clock would let two fast ones decide.

Bounding the result instead of the estimate failed `TestConfirmedTimeSurvivesOutage`: timers counted from 160 ms too early.

**Limit.** While no three clocks agree, the lag can still grow by that allowance, 0.36 s per hour, and a restarted leader has no such time.

**Test.** `TestSlightlySlowClocksDelayNoTimer`: the lag after 30 minutes was 1.9 s, and is now below 0.5 s.

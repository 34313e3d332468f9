# A restore of lagging timers held unexpired transactions

**Found by** an independent test, by a model.

**Symptom.** After 40 s of downtime and the resumption, a contract starts with a deadline of 25 s. The cluster is backed up and stops 14 s later. The next release held its payment as expired.

**Cause.** The deadline was on the lagging timer clock, and was compared with the real time of the stop.

**Fix.** The deadline is converted to the time at which the clock of each earlier restore would have reached it, unless that restore's own source had reached it already. So the earlier restores now keep their stop times.
Without a release, the resumption bounds the stop. A clock that stood still in the backup converts nothing, because the source may have resumed it at once.

Converting the stop time instead needs no loop, but fails for a chain: one maximum cannot stand for a time on each clock.

**What that missed.** An independent test, by a model, extended a deadline in time while the timers lagged, and the next restore still held its payment. A replaced deadline was kept if it preceded the real time.
It is now kept only if a source may have reached it: by the release's stop time, or before the release by the resumption. `TestDeadlineThatWasExtendedInTimeCausesNoHoldInALaterRestore` shows it.

**Cost.** None in a cluster that was never restored.

**Test.** `TestRestoreOfLaggingTimersHoldsOnlyExpiredTransactions`, and the finder's case on real processes, which takes 70 s.

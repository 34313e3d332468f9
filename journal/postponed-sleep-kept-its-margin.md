# An aborted move made a sleep late by its margin

**Found by** an independent test, by a model: simulator seed 1507310023 on 12b5ab28. It was not reproduced on real processes.

**Symptom.** A sleep of 1.6 s began while a clock of its group was two hours fast after an outage. It was still open after 90 s, with its lock. A fetch's timeout has the same timers.

**Cause.** Such a sleep has an ordinary timer with a margin, and a monotonic one. The monotonic timer fired while a move had frozen the transaction. Firing deletes both, and only the ordinary one was postponed.
After the move's abort, the sleep waited for the whole margin. A committed move was right, because it exports both times from the row.

**Fix.** A postponed timer that is not yet due gets its monotonic timer back. That can outlast a moved transaction, so its handler accepts a missing one.
Restoring both timers from the row was rejected, because it loads every postponed transaction in one entry.

**Cost.** None without a margin.

**Test.** `TestSleepWithMarginEndsAfterAMove`, and that seed with the fix alone.

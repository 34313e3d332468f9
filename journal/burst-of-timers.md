# A burst of sleeps or TTLs delays other timers

Found by an independent check of the core, by a model. It is fixed for deadlines.

**Symptom.** 80,000 sleeps or 300,000 TTLs ended together. On real processes, an unrelated deadline of 1 s was reported after 6 to 12 s, and an unrelated sleep took as long.
A `Select` with a timeout of 1 s and a deadline of 4 s aborted with `deadline`.

**Cause.** `fireTimers` serves one queue in order. `fireRecentDeadlines` let a deadline overtake only if an older deadline was overdue, and only for 400 ms.

**Fix.** From format version 4, deadlines get a quarter of the budget once a timer of any kind is 400 ms overdue: the recent ones first, and then the oldest.
That changes no outcome of their transactions, because each earlier timer of a transaction checks its deadline first.
The [return time](expired-wait-gets-returned-message.md) keeps their messages from waiters whose timeouts they overtake.

**Test.** `TestBurstOfSleepsDelaysNoLaterDeadline` failed before. On real processes, the deadline of 1 s behind 80,000 sleeps was then reported after 1.1 s.

**Still open.** Sleeps, timeouts and internal timers wait for the backlog (`TestKnownIssueBurstOfSleepsDelaysLaterTimers`).
An attempt let recent timers of all kinds overtake. It removed the delay in that test, but after an outage a sleep of 2 s ended before a sleep of 1 s in the same transaction.

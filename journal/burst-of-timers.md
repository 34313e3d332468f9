# A burst of sleeps or TTLs delays other timers

Found by an independent check of the core, by a model. It is open.

**Symptom.** 80,000 sleeps or 300,000 TTLs ended together. On real processes, an unrelated deadline of 1 s was reported after 6 to 12 s, and an unrelated sleep took as long.
A `Select` with a timeout of 1 s and a deadline of 4 s aborted with `deadline`.

**Cause.** `fireTimers` serves one queue in order. `fireRecentDeadlines` lets a deadline overtake only if an older deadline is overdue. Timeouts never overtake.

**Failed attempt.** Commit `21462f88` let deadlines overtake older timers of any kind, and the deadline took 1.1 s. An independent check, by a model, found a wrong abort without any burst.
When a restore resumed its timers, a holder's deadline overtook a waiter's earlier timeout. The expired waiter took the message, and the next receiver aborted. The commit was undone.

**Test.** `TestKnownIssueBurstOfSleepsDelaysLaterTimers`.

# The probes of many lock waiters delay deadlines

**Found by** an independent check of the core, by a model.

**Symptom.** While 60,000 transactions each held a lock and waited for another, unrelated deadlines of 1 s were reported after 1.6 to 6.2 s.

**Cause.** `scheduleDeadlockProbe` gives each such waiter a recurring timer. These exceed the timer budget, and deadlines queue behind them.

**Fix.** None, and none was tried. Probes need a queue or a budget of their own.

**Failed attempt.** The [attempt for bursts of timers](burst-of-timers.md) also removed this delay, but was undone.

**Test.** `TestKnownIssueDeadlockProbesDelayDeadlines`.

# A credit overflows although a reported debit has made room

Found by an independent check of the core, by a model. It is open.

**Symptom.** A counter held the largest `int64`. After another group had reported a debit of 100, a credit of 100 aborted with `overflow` in 5 of 20 runs with a delay of 100 ms between the groups. It aborted in 0 of 10 if it came 600 ms later.

**Cause, from the code.** `checkCounterChange` uses the stored amount. Unlike a failing `Reserve`, it does not wait for the decisions about prepared changes.

**Failed attempt.** In commit `77dfcc07` such a credit waited for the prepared transactions, as a read does, and was then checked once more. On real processes, 0 of 20 credits aborted instead of 20.
An independent check, by a model, found three defects, so the commit was undone:

- 2,000 waiting credits beside 20,000 prepared debits stalled their group for 22 s.
- Credits that waited for each other deadlocked while a restore held the timers, and `restore resume` then refused to start the timers.
- A credit to two counters could still overflow falsely.

**Test.** `TestKnownIssueCreditOverflowsAfterAReportedDebit`.

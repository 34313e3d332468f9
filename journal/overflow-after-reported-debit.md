# A credit overflows although a reported debit has made room

Found by an independent check of the core, by a model. It is open, and no fix was attempted.

**Symptom.** A counter held the largest `int64`. After another group had reported a debit of 100, a credit of 100 aborted with `overflow` in 5 of 20 runs with a delay of 100 ms between the groups. It aborted in 0 of 10 if it came 600 ms later.

**Cause, from the code.** `checkCounterChange` uses the stored amount. Unlike a failing `Reserve`, it does not wait for the decisions about prepared changes.

**Test.** `TestKnownIssueCreditOverflowsAfterAReportedDebit`.

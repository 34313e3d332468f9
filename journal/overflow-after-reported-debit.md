# A credit overflows although a reported debit has made room

Found by an independent check of the core, by a model. It is fixed from format version 4 on.

**Symptom.** A counter held the largest `int64`. After another group had reported a debit of 100, a credit of 100 aborted with `overflow` in 5 of 20 runs with a delay of 100 ms between the groups. It aborted in 0 of 10 if it came 600 ms later.

**Cause.** `checkCounterChange` uses the stored amount and the prepared credits. Unlike a failing `Reserve`, it did not wait for the decisions about prepared changes. The prepared credit of a transaction whose abort had been reported with `release_pending` counted too. Both affected the home group's commit and another group's prepare. There is no such underflow: a debit needs a reservation, which already waited.

**Fix.** A credit that overflows, but would fit without the reserved amount and the prepared credits, gets an internal READ hold on its counter (`engine/overflow.go`). After the last such hold is answered, the effects are checked once more, and that result is final. A participant keeps the effects unprepared meanwhile. Barriers end the wait for an undecided transaction, so two credits cannot deadlock. A credit that fits takes the same path as before. The snapshot format of version 4 gains one kind of timer.

**Cost and limits.**

- An `overflow` that an undecided transaction causes comes after a barrier: about 200 ms and a round trip later. `TestHomeGroupChecksOverflowAtTheCommit` now lets those 200 ms pass, and expects the same outcomes.
- If the home of the prepared transaction is unreachable, the credit keeps its holds and waits until that group returns, its deadline or a cancellation. A failing `Reserve` does the same.
- While a restore holds the timers, no such barrier is sent, so two credits that wait for each other wait until the timers resume.
- The second check does not wait for transactions that prepared after the first one.
- `reprise tx describe` does not show the wait.

**Rejected designs and wrong guesses.**

- A timeout for the wait would bring the wrong answer back: `release_pending` is only reported after an outage of 3 s.
- Repeating the wait until no prepare is left could starve a credit on a busy counter.
- Transactions that prepared under format version 3 get no barriers. The first version started them only for the earliest blocker, which would leave a cycle through a later one. `addMissingPrepares` covers all of them.
- A withdrawal of message positions can arrive before the deferred prepare, so it is recorded as a hold. In the first version, inspection would have listed that hold as a grant without a key.

**Tests.** `TestOverflowCheckIncludesAReportedDebit` and `TestOverflowCheckExcludesTheCreditOfAReportedAbort` failed before. Their file also covers cycles, deadlines, withdrawals, snapshots and format version 3. `TestCreditFitsAfterAReportedDebitOfAnotherGroup` runs ten node processes with 100 ms between the groups: 20 of 20 credits aborted before the fix, and 0 of 20 with it.

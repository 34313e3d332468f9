# A transaction that looped over reads could not be cancelled

Found by an independent check of recent fixes, by a model. The [cancellation gate](cancellation-behind-backlog.md) introduced it.

**Symptom.** On an idle group, `Cancel` failed with `overloaded` for 6 s while the program looped over `GetUnlocked` or `tx.Now`.

**Cause.** These operations are answered in the entry that issues them, so the transaction was runnable at every check of the gate.

**Fix.** The leader counts the steps that it observes during all attempts to cancel a transaction, and admits the cancellation after 16.
It counts steps because a time limit would let a cancellation overtake a backlog again, and one step can issue many operations.

**Cost.** A cancellation can abort a transaction that needs more than 16 further steps after an acknowledged message. A new leader counts from zero.

**Test.** `TestCancellationAbortsTransactionThatStaysRunnable`.

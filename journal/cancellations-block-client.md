# Waiting cancellations blocked a client's other writes

Found by an independent check of recent fixes, by a model. [Waiting for the outcome](cancellation-before-outcome.md) introduced it.

**Symptom.** With one group down and 10 cancellations per second, 158 of 200 contracts of a healthy group missed their deadline of 2 s.

**Cause.** Each cancellation kept its batch unanswered for 3 s, and those batches used all 20 in-flight slots for the group.

**Fix.** The Go client has a second batcher per group for cancellations, with its own queue, backoff and in-flight limit.

**Cost.** One goroutine per client and group.

**Test.** `TestUnansweredCancellationsDoNotBlockOtherWrites`.

Direct callers and Go clients of earlier releases needed [a further fix](cancellation-blocks-its-batch.md).

# Slow first steps delay the same client's messages

Found by an independent check of the clients, by a model. It is open, and no fix was attempted.

**Symptom.** Beside starts with slow or looping first steps, 21 of 30 calls of `Send` took 10.2 to 11.6 s. The receivers still committed within 1.6 s. From a second client, the calls took 28 to 59 ms.

**Cause, from the code.** Starts and messages share their batches and the limit of 20 batches in flight. A batch is answered once all its starts have had their first step.

**Test.** `TestKnownIssueUnansweredStartsDelayMessages` shows the shared limit.

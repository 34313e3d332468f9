# A cancellation overtook an acknowledged proof

Found in a load test with a partition, and by an independent check of overload, by a model.

**Symptom.** Behind a backlog, a cancellation aborted a contract whose proof had been acknowledged 15 s earlier.

**Cause.** A cancellation entered the log at once, while the contract's wake-up, steps, fetch and decision each waited in a queue.

**Fix.** `leader/cancellation_gate.go` delays a cancellation while its transaction waits for the group itself, and refuses it with `overloaded` after 0.5 s.
Waiting only for the next step would not do: the freight contract still needs a quote and a decision, and does not disable cancellation.
A transaction of a paused or looping program, or one that waits for an endpoint or a congested group, is cancelled at once, because cancelling is the remedy there.

**Cost.** One query of the state per batch of cancellations. `TestCheckpointIsNotOfferedIfItsDamageEndsWithTheCut` needs a cut and a cancellation in one entry,
so it now requests the cut in the event of the cancellation's query; its condition and assertion are unchanged.

**Test.** `TestCancellationFollowsAcknowledgedMessage`.

A message that another group had acknowledged needed [a further fix](cancellation-overtakes-work-in-flight.md).

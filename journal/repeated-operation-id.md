# A step could give two holds one ID

**Found by** a random test of steps that break the SDK's rules, written by a model.

**Symptom.** `Apply` accepted a step that reused an operation's ID. The SDK produces no such step, but an executable can. No wrong outcome was shown.

**Cause.** Holds, timers and answers are found by that ID, and nothing checked it.

**Fix.** The operations of a step must have the next consecutive IDs, as those of the SDK do. Any other step fails with `worker_crash`.
`TestInvalidTimeoutsWithMarginDoNotStopReplica` expected such a transaction to live until its deadline. It now expects that code, with the same checks for leaks.

**Test.** `TestStepWithAUsedOperationIDEndsItsTransaction`. There is none on real processes, which would need a worker that forges its protocol.

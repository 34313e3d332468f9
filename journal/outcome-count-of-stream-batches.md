# Outcome count of stream batches

**Found by** an independent check of recent fixes, by a model.

**Symptom.** Of 30 streams that read 30,000 small outcomes at once, 16 ended with `overloaded`.

**Cause.** Only stored bytes limited a batch, so the whole history was one batch, which took about 18 MB of the response pool.

**Fix.** A batch ends with the block that brings it to 1,024 outcomes.

**Cost.** A stream that catches up needs more reads; its throughput was not measured. A full pool still ends a stream (`TestKnownIssueFullResponsePoolEndsStream`).

**Test.** `TestReadBlocksLimitsOutcomeCount`, which failed before.

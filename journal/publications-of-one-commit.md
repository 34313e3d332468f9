# The publications of one commit exceed the wake budget

**Found by** an independent check of the core, by a model.

**Symptom.** One commit published 2,500 times on a key with 80,000 waiters. Unrelated transactions took up to 3.0 s, against 131 ms after
one publication.

**Cause.** `startWakeUp` gives each publication a first turn of 32 waiters outside every budget.

**Fix.** None. One attempt charged the first turns to the entry's work budget and queued the rest. In the engine's test harness, with
16,000 waiters and 500 publications, the largest entry woke 1,568 waiters instead of 16,000. But the queued turns filled the rotation, so
a later wake-up of 33 waiters on another key took 116 entries instead of 7. The attempt was dropped: it needs one turn per key
instead of one per publication.

**Test.** `TestKnownIssuePublicationsOfOneCommitExceedTheWakeBudget`.

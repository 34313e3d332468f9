# The publications of one commit exceed the wake budget

**Found by** an independent check of the core, by a model.

**Symptom.** One commit published 2,500 times on a key with 80,000 waiters. Unrelated transactions took up to 3.0 s, against 131 ms after
one publication.

**Cause.** `startWakeUp` gives each publication a first turn of 32 waiters outside every budget.

**Fix.** None yet.

**Test.** `TestKnownIssuePublicationsOfOneCommitExceedTheWakeBudget`.

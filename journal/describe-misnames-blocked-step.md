# `tx describe` named a worker as the cause of a blocked step

**Found by** an independent test, by a model.

**Cause.** The description knew only that the transaction was runnable. The leader blocks a step for a full outbox outside the replicated state.

**Fix.** It asks the leader's scheduler for the blocking group. It also names the two other causes that no worker can end: a pending abort, and a follow-up's wait for the archive.

**Test.** `TestDescriptionNamesTheGroupWhoseOutboxBlocksAStep`.

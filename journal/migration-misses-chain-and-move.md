# A successful migration missed a chain of follow-ups, and transactions that moved

**Found by** an independent test, by a model. The move was a warning in the manual.

**Symptom.** The migration reported no failure, and a transaction stayed on the old deployment.

**Cause.** A scan omits what begins after it. [The two further scans](migration-skips-stage.md) walked all deadlines in several chunks, so the open end of a chain could be new in each.
A transaction that moves is new in its target, and gone from its source.

**Fix.** Further scans use a derived index of the follow-ups, in order of number. The last one has no upper bound, awaits nothing and reports what it finds. A successor always has a higher number, so it cannot escape that scan.
The client confirms that each group has one shard map before and after its chunks, and otherwise begins again, as for a list.

A final count of the old deployment's transactions was rejected: it cannot name them, nor tell them from those that were reported already.

**Cost.** Two more calls per group, and 8 bytes and their tree per open follow-up. The further scans no longer walk the other transactions. During a resize without a pause, a migration can fail after 20 attempts.

**Tests.** `TestMigrationAmongManyTransactionsMovesOrReportsAChainOfFollowUps` and `TestMigrationFindsATransactionThatMovesBetweenItsChunks` (real processes), `TestMigrationMovesOrReportsAChainOfFollowUps`.

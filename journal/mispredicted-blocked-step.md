# A wrongly predicted step blocked a local transaction

Found by an independent check of partitions, by a model.

**Symptom.** While the outbox to another group was full, a transaction that lacked funds stayed open until its deadline, although only its path with funds involved that group.

**Cause.** The leader predicted a granted reservation, and blocked the whole transaction for the step on that record.

**Fix.** A block applies only to the deployment and record on which the step ran. It costs one more execution whenever a blocked transaction's record grows.

**Test.** `TestFullOutboxAffectsNoLocalWork`.

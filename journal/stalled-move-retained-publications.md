# A stalled move filled the buffers of healthy groups

**Found by** an independent test, by a model.

**How it showed.** The source of a move lost its majority. Another group got publications with a TTL of 100 ms on a key without waiters, in a shard that did not move. It refused them after 25 MB.

**Cause.** During a move, every group kept every expired publication, in case a moving waiter needed it. Only the source can end a move.

**Fix.** A healthy group keeps them only on keys on which some group waits.

**A regression.** The first version kept them only for the waits of the source, and copies only in the source and the target. The random test of moves passed. An independent test, by a model, then showed that 44 of 215 waiters
in a third group missed a publication: a move also diverts the answers to a transaction that only has a reservation in its shards.

**What remains.** A key with a waiter and many publications can still fill a buffer during that outage. The manual says so.

**Tests.** `TestStalledMoveRetainsOnlyThePublicationsOfItsWaiters` and `TestWaiterOfAThirdGroupGetsAPublicationThatExpiresDuringAMove`, in the engine.

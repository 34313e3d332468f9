# A stalled move filled the buffers of healthy groups

**Found by** an independent test, by a model.

**How it showed.** The source of a move lost its majority. Another group got publications with a TTL of 100 ms on a key without waiters, in a shard that did not move. It refused them after 25 MB.

**Cause.** During a move, every group kept every expired publication, in case a moving waiter needed it. Only the source can end a move.

**Fix.** An owner keeps them only on the keys to which the source subscribes, and only the source and the target keep copies.

**What remains.** The target also keeps the copies of its own subscriptions, because it does not store which of them the source has named.

**Test.** `TestStalledMoveRetainsOnlyThePublicationsOfItsWaiters`, in the engine. The finder's script on real processes passes too.

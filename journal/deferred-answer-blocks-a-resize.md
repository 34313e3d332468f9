# An answer that waited for disk space blocked a resize, and nothing said so

**Found by** an independent test, by a model. A publication of 60 kB for 3,000 contracts stopped at the reserve of their group's disks. A drain of that group then moved 92 of 2,048 shards,
and blamed commits or requests that did not exist. `tx describe` said only that a contract waited for the message, which had been published.

**Cause.** A deferred answer has no exported form, so a shard whose transaction has one is not settled.

**Fixed.** The description says which group holds the answer back, and why (`TestDescriptionNamesADeferredAnswer`). The move's failure names that cause too.

**Still open.** The shard moves only once the disks have room, as after `Terminate`. Delivering the answers before the move would copy the message once per waiter of the topic's shard,
onto the disks that lack the space. The queue would have to move with its transactions, which was not attempted. `TestKnownIssueDeferredAnswerKeepsItsShardOnFullDisks` shows it.

# `Cancel` overtook a publication on a topic that had just moved

**Found by** reading, by a model, in search of the cause of [one report of the record checker](fixes-of-format-6.md) during a move and a partition. That record is lost, so this is a possible cause, and not a confirmed one.

**Symptom.** A topic key moves, and its new owner acknowledges a publication. The waiter's home has voted, but lacks the decision. A `Cancel` there aborts the waiter.

**Cause.** A waiter of a topic has no row in the moving shard, so it is not frozen. The home asked the previous owner, which reported the wait as blocked, while the publication was in the delayed stream of the new one.

**Fix.** An awaited operation has the epoch of the map by which its owners were chosen. The previous owner's answer follows the decision in its stream, so the home then sees another epoch, and asks the present owners.
A channel or a lock is not affected, because its waiter is frozen until the decision.

**Test.** `TestCancellationAwaitsThePublicationsOfATopicThatHasJustMoved`. No test on real processes can stop one stream between a vote and the decision.

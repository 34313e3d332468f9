# A write after `Close` crashed the Go client's process

**Found by** an independent test, by a model: a load that closes clients beside their writes, on real processes, in one of its runs.

**Cause.** A group's batchers start at its first write, and none starts after `Close`. The error for that case took the group's number from the missing batcher.
`TestCloseFinishesEveryCall` had already written to its only group. The fourth release has the same branch.

**Fix.** The error takes the group from the shard map. It is `unavailable` with `ErrClosed`, as for any other write after `Close`.

**Test.** `TestFirstWriteToAGroupAfterCloseFails`.

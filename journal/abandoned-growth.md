# An abandoned growth left the status unavailable

Found by an independent test, by a model. `cluster resize` announced a group whose machines never started. From then on `cluster status` said unavailable,
although every request worked, and no command could undo that.

## Cause

The status assessed every group with addresses, also one that the shard map did not have yet.

## Fix

Such a group is omitted while none of its nodes answers, and otherwise makes the cluster at most degraded. Stopping its machines is the way back.
The announcement stays, because routers only ever add groups; a later resize uses it, and `cluster replace` changes its addresses.

An independent check found that the first fix trusted the node's own shard map, so a drained node called a cluster with a dead added group healthy. A group now counts as announced only by a confirmed map.

## Test

`TestAnnouncedGroupWithoutMachinesLeavesTheClusterHealthy` and `TestEveryNodeServesTheGroupsOfAResizedCluster` (real processes).

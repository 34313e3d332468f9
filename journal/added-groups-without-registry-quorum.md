# Added groups stopped with the initial ones

**Found by** two independent tests, by models. With credentials, an added group answered `unavailable` to everything once no initial group had a majority.

**Cause:** only initial groups were quorums of the registry, because an added one may lack the revocations that precede it.

**Fix:** a node of an added group counts once it has synchronized after the group's first shard. A write then needs a majority of every group that has had a shard,
by a shard map that is confirmed after the entries are stored. A group that gets its first shard later reads them from an earlier group.
Counting a group from its registration was rejected: machines that never start would block every revocation.

**Cost:** after a power cut, an added group needs another group to synchronize.

**Test:** `TestEveryNodeServesTheGroupsOfAResizedCluster`.

# A deploy or pause through a node with an old shard map missed a group

**Found by** two independent tests, by models. Through a drained, a just restarted or an isolated node, `Deploy` and a pause returned success and skipped
an added group, which ran the old code or kept paying. Reads through a drained node failed for good.

**Cause:** a node took its replica's shard map for current. No redirect reveals a group that the caller does not know.

**Fix:** before any request to every group, a leader that has confirmed its leadership also confirms the map, through the guard that lists already used.
Group 0 is asked first and the others after 200 ms, so a pause still reaches the available groups. A client asks a node to do the same. A drained node forwards reads.

**Cost:** one call and one round trip to a majority per such request, including `WaitForArchive`. If no leader answers within 1 s, the request uses the old map.

**Test:** `TestEveryNodeServesTheGroupsOfAResizedCluster`.

# A group that was initialized again served after the cluster had grown

**Found by** an independent test, by a model.

**Symptom.** A cluster grew from one group to two. All disks of group 0 were lost and initialized. It served balances of zero, and committed IDs were unknown.

**Cause.** A new group asks the other groups whether they have chunks from it. It took them from its own state, which has the initial shard map.

**Fix.** It also awaits each added group of the topology that is not retired. Any leader probes the added groups that its state has never had, which covers
five disks from before the growth, as after a second `restore node`. Such a leader serves for one round trip, since an announced group need not run yet. A node whose topology file lacks the added groups learns of them only from the cluster registry, and can serve until then.

**Test.** `TestReinitializedGroupDoesNotServeAfterTheClusterHasGrown`.

**Cost.** A new cluster whose topology already lists an added group waits for that group too.

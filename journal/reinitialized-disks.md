# Initialized disks gave a healthy group without its commits

**Found by** a model's review of the documented limits. It was reproduced in the consensus simulation.

**How it showed.** After `node init` on three or four replaced machines, the group elected a leader and overwrote committed entries that the remaining disks lacked.

**Cause.** An initialized disk counts as a disk with data in the rounds that verify a disk without a marker.

**Fix.** Each node stores the slots in whose logs it has seen entries, within about 2 s. An initialized disk waits if its peers' records prove the loss of three disks.
That covers `restore node` too. Asking the peers in `node init` was rejected, because they need not run then. The cost is one small file.

**Failed attempt.** The first rule stored nothing: wait if a peer has an entry and fewer than three peers have a term. It passed the default seeds, but 17 of 3,000 further
random schedules failed, against none before. Nodes that had missed the first election looked like lost disks, so the group stopped within its fault model.

**Test.** `TestReinitializedMajorityElectsNoLeader`.

**Five disks.** [Another group is a witness](lost-group-state.md) only if it has received a chunk, so a group with only local commits still served without them.
From format version 4 on, a leader sends a barrier to each group that it has never written to. The barrier of a reinitialized group would restore that count, so a
new group first waits until each other group's leader, with its whole log applied, reports zero. A majority would not do: after a restart, followers report the count of their snapshot.
The cost is that a new cluster needs a leader in every group. A group can commit before its first barrier has arrived, normally for less than a second.
`TestReinitializedGroupDoesNotServeAfterOnlyLocalCommits` failed before this change.

Serving only after another group has acknowledged that barrier would close this interval. Applied to all groups, the raise to version 4 would stop a serving one while the others are down.
A prototype therefore made `isServing` false only for a group that is new or has version 4, has never had a deployment, and has no acknowledged chunk. With its chunks dropped,
a new group then waited instead of serving after 0.2 s, and the simulator's tests and scripted schedules passed. **It was not merged.** One of 300 further random schedules, seed 3600428,
failed with `gets a lock that became free after its timeout`, after a clock jump and several elections. The prototype shifts the timing of every schedule with several groups,
and had only exposed [a defect of the engine](later-holder-restarted-an-expired-wait.md). With that fix, the seed passes.

An independent check, by a model, then ran the prototype on real processes, and found no failure. It covered 28 end-to-end tests of `reprise dev`, restores and upgrades, a group that starts late,
is killed or is paused during bring-up, and upgrades and restores of clusters without a deployment from both releases. Network partitions were not covered. It found two costs: a new cluster of two groups
was healthy after 1.8 s instead of 0.7 s (one run each), and the raise of a cluster without a deployment took 1.2 to 1.4 s instead of 0.1 to 0.2 s (three runs each).
The prototype is still not merged: every seeded test would have to be repeated with it on the current code, and that was not done.

**No fix is possible** if all disks of the cluster are initialized on new machines. Take the commands and files of the first installation, and apply them to
new machines again: every input of every node equals that of the first time, when it had to serve. A separate command for the first formation, or a token in the topology or the
credentials, is one of those inputs; see [the alternatives](bring-up-and-reload.md). `TestKnownIssueReinitializedGroupServesWithoutItsCommits` shows it.

**Merged with format version 5.** Without a raise of the version on a serving group, the prototype's conditions are unnecessary: any group serves only once another has acknowledged a chunk.
`TestNewGroupServesOnlyAfterAnotherHasReceivedItsChunk` drops a new group's chunks. The simulator's tests and scripted schedules passed unchanged.

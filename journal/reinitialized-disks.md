# Initialized disks gave a healthy group without its commits

**Found by** a model's review of the documented limits. It was reproduced in the consensus simulation.

**How it showed.** After `node init` on three or four replaced machines, the group elected a leader and overwrote committed entries that the remaining disks lacked.

**Cause.** An initialized disk counts as a disk with data in the rounds that verify a disk without a marker.

**Fix.** Each node stores the slots in whose logs it has seen entries, within about 2 s. An initialized disk waits if its peers' records prove the loss of three disks.
That covers `restore node` too. Asking the peers in `node init` was rejected, because they need not run then. The cost is one small file.

**Failed attempt.** The first rule stored nothing: wait if a peer has an entry and fewer than three peers have a term. It passed the default seeds, but 17 of 3,000 further
random schedules failed, against none before. Nodes that had missed the first election looked like lost disks, so the group stopped within its fault model.

**Test.** `TestReinitializedMajorityElectsNoLeader`.

**No fix is possible** for five initialized disks on new machines, unless [another group is a witness](lost-group-state.md): every file and message equals that of a new group,
which must serve. `TestKnownIssueReinitializedGroupServesWithoutItsCommits` shows it.

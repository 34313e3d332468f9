# Initialized disks gave a healthy group without its commits

**Found by** a model's review of the documented limits. It was reproduced in the consensus simulation.

**How it showed.** After `node init` on three or four replaced machines, the group elected a leader and overwrote committed entries that the remaining disks lacked.

**Cause.** An initialized disk counts as a disk with data in the rounds that verify a disk without a marker.

**Fix.** If a peer has a log entry, a majority has once voted. An initialized disk therefore waits if a peer has an entry and fewer than three peers have a term.
That covers `restore node` too. Asking the peers in `node init` was rejected, because they need not run then.

**Cost.** If two nodes miss a new group's first election, and a reboot and a lost disk follow, an operator must vouch for those two.

**Test.** `TestReinitializedMajorityElectsNoLeader`.

**No fix is possible** for five initialized disks on new machines, unless [another group is a witness](lost-group-state.md): every file and message equals that of a new group,
which must serve. `TestKnownIssueReinitializedGroupServesWithoutItsCommits` shows it.

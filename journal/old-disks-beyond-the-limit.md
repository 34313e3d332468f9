# Three old disks, a restored virtual machine, and a false vouch

**Found by** the manual's own list of limits. In each case, commits could vanish without an error.

## What no protocol can do

The group promises to commit and to serve with any three of its nodes. Let A, B and C commit the entry e while D and E are down.

- **Execution 1.** A returns to its state before e: disk, marker and, for a virtual machine, memory. B and C stop. A, D and E run.
- **Execution 2.** A was only paused from that moment, and nobody has proposed e. B and C stop. A, D and E run.

A, D and E have the same state in both, and get the same messages. In the second they must serve, so in the first they serve without e.
A false vouch asserts exactly that the execution is the second. Waiting for B or C would end the promise for every pause or crash of a process.

With three old disks in a power cut, A, B and C all return to their state before e. No node then has any trace of e, so even a protocol that waits for all five cannot
tell. Only committing on more than three disks would move that limit, and the group would then stop with two nodes down.

The argument assumes that nothing outside the nodes records e. Another group or the archive may; they stop the group with `lost_state` if they have seen e.
A hypervisor's generation counter would reveal a restored machine. That was not attempted.

## What the evidence allows

| Evidence | Before | Now |
|---|---|---|
| After a power cut, a fourth or fifth disk has e. | The floor keeps it. | Unchanged, and tested |
| B answers during the election. | A, D and E could elect a leader without e. | Probe replies and vote responses carry the applied position. A candidate whose log is behind one ignores its grants. |
| B returns after the election. | Nothing compared the leader's log with B's committed entries. | B halts with its data, and names the lost entries in its alarm. |

Two windows remain. B's answer can arrive after the candidate's two rounds of votes, which leads to the third row. And B may not have stored that its last
entries were committed; it then gives those up like any uncommitted ones.

The group keeps serving while B is halted. Stopping it would need a durable record on a majority, and would let one damaged node stop a group.

**Tests.** `TestNodeWithCommitsThatItsGroupHasLostKeepsThemAndReportsIt` on real processes. In `internal/consensus`: `TestCandidateGivesUpForAnEntryThatAPeerHasApplied`,
`TestHolderOfLostCommitsHaltsWithItsData`, `TestPowerCutWithThreeOldDisksKeepsWhatAnotherDiskHas`, and `TestKnownIssueOldDiskWithAMarkerLosesCommitsOfAbsentPeers` for the first execution.

**Cost.** Two numbers in each vote response, and one comparison for each message of the leader.

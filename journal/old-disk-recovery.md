# Recovering from an empty or old disk

## Problem

Raft is safe only if a disk never forgets a vote or an acknowledgment. The starting design gives a table of what a node does
on start. Its second row had been modelled in an earlier probe; its third row, rejoining under a new ID, had not. The work
here was to make both hold in the real driver, with asynchronous writes, snapshots and joint configurations.

## Method

`internal/consensus` runs unchanged on the simulator with a hash chain as its application. A random schedule injects faults
for 25 s of virtual time: crashes and power losses, also at a chosen disk operation; pauses; stalled, full and failing disks;
partitions; loss, duplication and reordering; and wiped, re-initialized, bit-flipped and rolled-back disks, at most two at
once. Reboots are not limited. Half of the faults wait for a short phase, such as a joint configuration or an unwritten vote.

Each run checks that all nodes apply the same entries, that a term has one leader, that reads are not stale, and that no intact
disk is declared lost. Afterwards it requires five voters, and then that three of them work alone.

The final code passed seeds 3,000 to 27,999: 16.8 million entries and 241,000 leaders. In 2,451 runs two disks were lost and a
third node had no marker, and the test vouched for the intact disks as an operator would.

## What went wrong, and what was changed

| Finding | Found by | Change |
|---|---|---|
| Two reboots and one lost disk in quick succession leave two voters, and two learners with intact disks. Nothing can commit their swaps. | Reasoning | First attempt: a learner remembered its earlier IDs and returned to one. |
| With that attempt, 20 of 3,000 runs never converged. The two that were examined were in a joint configuration, whose halves each needed a different ID of one node. | Random runs | A node claims its slot's voter ID, and answers for the outgoing ID as well. No run has been stuck since. |
| The commit index is stored lazily. An idle group that restarted after a swap was joint again, and needed the dead ID. | Reasoning about those runs | Applying a membership change forces a write. |
| The survivor with the longest log may not know that the joint configuration has ended. | The same | A probe reply can advance the commit index. |
| After a crash between the fsync and the marker, raft acknowledges the entries that it finds without another write. The marker stayed behind the acknowledgment. | Rereading; a new check then failed in 126 of 300 runs | Open rewrites the marker. |
| One run diverged after a byte of a downloaded snapshot was flipped between its verification and its loading. | Random runs | None in the driver. The test application lacked the checksum that `LoadSnapshot` is required to verify. |

The claim turned out simpler than the first attempt. The two leaderless rounds establish facts about a slot, so no history of
IDs is needed.

Counting a rejoining node as failed, and accepting that three overlapping failures stop the group, would have needed no code.
It was rejected because two of the three can be plain reboots, and the only remedy would be a restore.

## Smaller decisions

- **The marker is compared by containment.** The log must contain the marker's entry, or a snapshot must cover it. Comparing
  last positions fails both ways, because a legitimate truncation can lower the last term. The marker is lowered before a truncation.
- **Vouching writes the marker.** A flag in the data directory would reach backups and come back with them.
- **A heartbeat carries the term of its commit index.** Checking only the log's length misses an old disk with a long,
  conflicting tail, which would commit the wrong entries without a panic.
- **Vote responses name the candidate's process.** A rolled-back node can campaign twice in one term.
- **The floor is recomputed while there is no leader.** Otherwise losing the disk with the longest log blocks every election.
- **An empty learner starts from the initial configuration**, and derives the rest from the log. A snapshot that is older than
  the learner gets the learner added on arrival, so the leader writes no extra snapshot.

## Planted bugs

Each was tried alone, against the scripted tests and 500 random runs.

| Bug | Scripted tests | Random runs that failed |
|---|---|---|
| Acknowledging before the write | Caught | 379 |
| Reads without confirmation | Caught | 366 |
| No sync of snapshot files | Caught | 299 |
| No fsync of the log | Caught | 169 |
| Trusting a disk without a marker | Caught | 51 |
| No floor | Caught | 40 |
| No claim | Caught | 16 |
| Learners in the floor | Caught | 5 |
| No adoption of the highest term | Caught | 1 |
| Vote requests before the term is durable | Caught | 0 |
| One probe round | Caught | 0 |
| Ignoring the marker's position; never lowering it | Both caught | 0 |
| No term in the heartbeat check | Caught | 0 |
| No process nonce in votes | Caught | 0 |
| No recomputed floor; no second ID; no pinned snapshot | All caught | 0 |
| No forced write after a change; no commit index from probes | Missed at first; caught by two new tests | 0 |

Random runs at this number miss 11 of these 20. The narrow races need their scripted schedules.

# The cut of a backup

## Problem

Groups exchange reservations, prepares and commits through outboxes. If their states are copied at unrelated
moments, a chunk can be applied by its receiver but not yet sent by its sender, or trimmed by its sender but not yet
applied by its receiver. The first creates money and the second loses it. The starting design asks for an epoch on the
messages between groups. It does not mention acknowledgments, which cause the second case.

## Where the epoch travels

| Option | Assessment |
|---|---|
| In each chunk's content, as replicated state | Covers no acknowledgment. `Apply` would find the epoch in the middle of an entry, where no checkpoint can be taken. It changes the stored chunks. Not built. |
| Stop all streams, cut, continue | Delays every transaction across groups until the slowest group has cut. Not built. |
| In the frame between leaders, as the sender's applied epoch | Chosen. |

The frame's epoch is at least that of any chunk or acknowledgment in it, so a retransmitted old chunk only makes
the receiver cut earlier, which is harmless. The receiving leader puts the cut on the next entry that it proposes,
and a cut means the state before its entry. The cost on the hot path is one comparison per frame and two per entry.

The epoch is one above the highest that any group reports after a read index. No group had cut for it when the
backup began, so each cut follows every write that was acknowledged by then.

## Evidence

The simulator restores the state machines of each cut, delivers their outboxes, and compares each counter with the
commits in the restored histories. 8,000 random schedules had no violation. 3,481 of them had a backup, 6,208 in all,
and 1,145 had one with messages in flight.

| Planted bug | First seed that catches it |
|---|---|
| The receiver ignores the epoch | 15 |
| Only frames with chunks carry the epoch | 426 |
| A checkpoint is offered before a peer has confirmed its hash | 256 |

The second shows that an epoch on the chunks alone is wrong, and that a test with few runs would miss it.

## Who writes the checkpoint

| Option | Assessment |
|---|---|
| All five replicas | Survives a failed node without a retry, but all five disks are busy at once, so no majority is free. Not built. |
| Stream from the frozen memory, without a file | A frozen table reclaims nothing, so a slow download would grow the node's memory without a bound. Not built. |
| One follower, named in the entry | Chosen. A failure costs a new attempt. |

The history is not in the checkpoint. Its blocks are immutable, so they are read from the running store, and the
client follows the hash chain up to the hash in the cut's state.

## Measurements

Two groups, 300,000 suspended contracts, 2,000 contracts/s, ten nodes on 16 cores and one disk. Each row is one
run of five backups, alternating with one-second intervals without one. The load average is that of the 32-core
machine, whose other work shared those cores and that disk.

| Data directories | Load average | Backup | p99 without | p99 with |
|---|---|---|---|---|
| disk | 21 to 24 | 0.58 to 0.78 s | 29 to 59 ms | 39 to 74 ms |
| disk | 30 to 32 | 0.93 to 2.09 s | 38 to 104 ms | 48 to 252 ms |
| memory | 30 to 32 | 0.76 to 0.82 s | 33 to 43 ms | 30 to 36 ms |
| disk | 6 to 9 | 0.80 to 0.83 s | 33 to 38 ms | 32 to 38 ms |

The rise appears only on a busy shared disk, which suggests that the dump's syncs delay the other nodes' logs there.
It was not measured on separate machines. No rate limit was added. Zstandard's fastest level stores 96 MB of
state in 16 MB, and runs in the client.

With the serving node stopped by SIGSTOP, a backup of an empty cluster took 20 s: the timeout, and a second attempt.

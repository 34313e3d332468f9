# Driving raft: writes, messages and timers

[log-stage.md](log-stage.md) has since moved Raft off the loop that applies entries.

## Problem

On small machines the fixed cost of an entry dominates: an earlier probe put one fdatasync at 460-890 µs of CPU and one round
trip at 50-260 µs. The library emits one append per proposal and follower, another for each advance of the commit index, a
response to each, and a storage write for each change of the commit index. That is 16 messages for a lone entry. Its election
timer also uses an unseeded random source, so a simulation could not be reproduced.

## Writes and messages

- One log write is in progress, and all later ones merge into the next. A change of the commit index alone is not written.
- Consecutive appends to a follower are merged, and an append that goes to several followers is encoded once.
- A follower sends only its highest acknowledgment, and repeats one only after a heartbeat.

A batch of 1 or of 20 proposals now takes 12 messages, and on each follower one write, one sync and one marker write
(`TestBatchCostsThreeMessagesPerFollower`). The gain of each measure by itself was not measured.

Four of the 12 messages only carry the commit index. Delaying them until the next append was not built: followers attest after
they apply, so the delay would be added to every commit. It was later built for the case that an append is due anyway (scale-out.md).

`BenchmarkCommit` gives 74-79 µs and 479 allocations for a lone 100-byte entry over all five replicas, in three runs on a shared
machine. That includes the simulated disks and network, and no system call. More than half of the allocations are the
library's, which allocates each field of a message. An idle `Flush` takes 22-32 ns and allocates nothing.

## Timers

Followers get `TickQuiesced`, which only ages the leader's lease, and the driver calls `Campaign`. Each tick schedules the
next, so a pause produces one tick. A follower's timeout is narrow, 0.9 to 1.2 s. A failed pre-vote is repeated after 0.1 to
0.35 s, because it often fails only on a peer's lease. A split vote is repeated after 0.3 to 0.55 s, with doubling for slow disks.

In 4,000 simulated failovers the next commit took 0.92 s at the median, 1.12 s at p99 and 1.65 s at most. No other values
were tried. Spurious elections under real CPU saturation were not measured.

At first start, a node that found a leader while still verifying its disk would have to rejoin under a new ID. So the first
election is brought forward only when no peer is still verifying. In 200 simulated starts the leader served within 0.4 s of
the last node's start, with five original voters.

## A failing disk

The library has no call that makes a leader step down without a successor. Dropping its incoming messages would take up to two
election timeouts, and its queues would grow meanwhile. The driver instead starts a leadership transfer, discards the Raft
instance, and creates a new one when the write has finished. That is a restart which loses nothing, so it needs no new safety
argument. The same mechanism switches Raft IDs without reloading the application's state.

## Snapshots

A follower downloads, verifies, publishes and loads a snapshot before raft sees it, so nothing can fail after the log is
replaced. A crash in between is resolved in favor of the snapshot, which is committed state. Tests crash the follower at every
disk operation of that sequence.

The file system interface has no inode numbers, so hard links are recognized by convention: a Pebble table or an executable with
the same path, size, and first and last 4 KiB as in the previous snapshot keeps its checksum and is not read again.

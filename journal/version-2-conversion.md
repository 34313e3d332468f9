# Converting format version 2

## Problem

Version 3 keeps a transaction and its local holds in one record, and its leader runs in stages. The engine and the leader
implemented both versions behind guards, which the new layout cannot keep: the state hash, the sequence numbers and the
local two-phase commit of version 2 all follow from the old one. Data directories, backups, programs and clients of the
first release (12928a9) must still work.

## Options

| Option | Result |
|---|---|
| A rolling upgrade, with new nodes that can lead under version 2 | Not built. The leader needs the engine's predictions, inspection and results, so it would exist twice. |
| New nodes that only follow under version 2 | Not built. They must still attest and write snapshots of version 2, and the group stops anyway when the last old node does. |
| An offline command that converts a directory | Not built. Replicas stop at different indexes and may hold uncommitted entries, so they would convert different states. |
| **Stop, replay with a frozen `Apply`, and convert at a log entry** | Chosen. The log orders the conversion, so a lagging, empty or crashed replica needs no case of its own. |

## Design

- During the replay the replica's engine state is empty, so every component sees a new group, which serves nothing and
  writes no snapshot. The replica needs one hook in `Apply` and one in the election.
- A new group waits for a majority of every other group. The conversion inherits that rule, and the handshake refuses the
  first release, so no group converts while an operator restarts only some.
- The history blocks of the replay are held in memory until the conversion (290 MB for 333 MB of log). The history then
  needs no writer of its old format.
- The importer takes records and derives every index. Its input is sorted, so it does not depend on a replica's snapshot.

## What the tests found

- Simplifying the frozen code changed a result: version 2 selects between a delta and a value by the kind of the address,
  not by the kind of the effect. The recorded logs caught it.
- The log raised its own format when a lagging follower appended *old* entries from a new leader, which prevented going
  back. It now does so only for a compressed entry.
- The differential test agreed on 1,500 seeds once it allowed for three harmless differences: the order of the choices that
  one command adds, the order of a subscription and a request of one `SELECT`, and the later answer to a prepare with a
  start. It does not cover what version 3 changes on purpose: deadlocks, default TTLs, races with timeouts, and waits for a
  prepare in the home group.
- A temporary variant compared the engine with that of 4b9c84e, with rejections, deadlocks, start checks, default TTLs and
  fetch timeouts. 699 of 700 seeds agreed. In the other, the new engine ended a lock wait as a deadlock when the old one had
  not yet. The likely cause is that a probe's walk depends on transaction numbers.

The simulator cannot start from converted state, because its checker models each transaction from its start.

## The outage

The first release loaded one group with 3 million suspended contracts on a million accounts, and ran 20 s at 10,000/s.
That left snapshots of 0.9 to 1.1 GB, and 333 MB of log behind that of one replica. All figures are local, on a shared machine.

| One replica alone, on cores shared with other work, one run each | Load | Replay | Conversion | Peak memory |
|---|---|---|---|---|
| Go maps over the dump's bytes, no prefetching | 7.0 s | 31.7 s | 25.9 s | 3.8 GB |
| `memory.Table`, prefetching for starts, messages and the import, participations read without decoding | 4.2 s | 21.1 s | 11.9 s | 3.0 GB |
| Also prefetching for steps and verdicts, and huge pages as in a node | 5.1 s | 18.2 s | 12.0 s | 3.0 GB |

The changes within a row were not timed separately. My guess that code which runs once could use plain maps was wrong. The
node keeps little headroom for the collector, which scanned 12 million entries in every cycle, for 25 s of CPU time.

| Five nodes on 16 cores, from their start to the first reported commit | Time | Peak memory per node | Steal |
|---|---|---|---|
| Go maps | 57.2 s | up to 8.6 GB | 7.1 s |
| Final, three runs | 28.0, 25.7, 29.1 s | up to 3.7 GB | 12.4 s with the next row |
| The first release restarting on the same data | 20.1 s; it led after 13.0 s | 2.1 GB | |

The limit of a minute holds, and the aim of 15 s is missed. Loading and replaying take about 19 s on the third-fastest
replica, and the conversion 7 to 10 s. The profile is flat: cache misses, first touches of memory and allocation. A further
large gain needs an import on several threads, which a replica's deterministic stages do not offer.

## Under the first release's player

That release's `freight bench` ran 2,000 contracts/s on two groups with 300,000 suspended, while all nodes were stopped and
started on this release. The longest gap between commits was 3.0 s, and its check of every contract, feed request, read and
balance passed. Repeated IDs and cancellations were switched off: in two earlier runs that player stopped at the new errors for
a conflicting start and for cancelling a commit, which the changelog lists.

# Upgrading data with lost map values

## The problem

An independent check of the consequences of the [overwritten key](overwritten-map-key.md), by a model, applied the
one-line fix to a cluster that had lost a value. The replay changed 11 of 23 acknowledged outcomes, five of them to
aborts. Values that a transaction reads are not in the log: the fixed code found the value, the logged step no longer
matched the record, and the transaction ran again. Snapshots and backups with an overwritten key did not load at all.

## Logs

Keeping the defect under format version 3 was rejected without a trial. It depends on the size of a cache slot, which
no snapshot has, and new executables would go on losing values.

The log does have evidence: each step has the hash of the record on which it ran. Under version 3, a step that does not
match is compared with the variants of the record in which map values are absent or have their previous content. If one
matches, the record becomes that variant. This needs no look-ahead, so it also works as a follower of an old leader.

The state hash also had to match, for rolling upgrades. The old release never subtracted a lost value from the hash of the
data. When a transaction writes a key that it has misread, the difference now goes into an offset, which is stored as an item.

Two cases remain:

- No variant matches. The log then has a decision for a program that still runs, and `Apply` stops.
- Only the leader had lost the value, or only the leader had not. The majority voided its step, and the next leader
  logged another. When the second step arrives, the replica records the first in a file, restarts and voids it.
  A [later check](checking-the-map-repair.md) found faults in the first form of this detection.

## Snapshots and backups

An overwritten key begins with the last bytes of its value's length, which identifies it. If the right key has a value
too, either may be newer. The snapshot's state hash decides: it counts the stored value exactly if that is the latest.
The repair tests up to 2^20 combinations, uniform ones first. The same search finds the first byte of a map's name. If none
matches, as after two losses of similar length on one key, it keeps stored values and lists all keys as ambiguous.

A backup also has the effects of every commit within the retention, so a restore then gives each damaged key the value
of its last write. That needs the histories of all groups, because a write is recorded in its transaction's home.

## What failed

That passed the reported cases. A load of three clients on two groups with frequent snapshots did not: all snapshots
were repaired and verified, yet one group had four state hashes and served nothing. The owner of a key has no evidence of
what another group's transaction read, and its output hash covers the answer. Replicas with later snapshots had the old
release's chain, and the others a new one. The first entry of version 4 now resets that chain and the offset, and raising
the version needs no confirmation. The price is that, once per group, a confirmation does not cover earlier outputs that left no trace in the state.

A rolling upgrade of two damaged groups under that load stops at the first node, for the same reason. Stopping all nodes
then kept all 3,733 outcomes.

With several losses per key, no snapshot could be written, and the old release rebuilt one replica after the other from
the log. In the run that was examined, its own replays contradicted its history before the upgrade. Such a log has no single
right replay, and the new release stops at the first decision that it cannot explain.

## Open

A key that was deleted after its loss looks like a lost one in a snapshot, so a node restores and lists it. A node
also keeps an older value where no combination matches the hash. It lacks the other groups' histories, and querying them
was not attempted. A restore has both faults only for writes that have expired. An overwritten counter is only listed: a
snapshot has its amount only as a term of a hash.

## Cost and tests

Under version 3 each step scans its record for large values, and a transaction that writes a map decodes its record once. Under
version 4 only a check of the version remains. Neither was measured.

`internal/replica/lost_values_test.go` writes logs and snapshots with a model of the defect, and requires equal history
blocks and state hashes. `TestLostMapValuesReturnByUpgradeAndByRestore` uses the real previous release.

# The shard map

## The problem

Each process computed `shard mod groups` from its own topology file. A third group that was appended to a cluster of two could not
talk to the others, because the peer handshake compares the number of groups. It did not need to: it elected a leader, accepted a
deployment over the API, and served a third of the shards from an empty state. In an earlier probe 4 of 30 IDs committed again, a
funded account read 0, and the status was `healthy`. An old node that replayed its log under the longer file panicked.

## A new group

A map in each group's own state does not help here: the new group's map agrees with its own topology. The evidence is elsewhere.

| A new group serves once | Failure |
|---|---|
| No other group objects | The old groups may be down or unreachable. |
| Any other group confirms | Two appended groups confirm each other. |
| Group 0 confirms | A new group can be put first. |
| One node of each group confirms | One old machine with an empty disk and the longer file confirms. |
| **A majority of each group confirms a map that it has verified** | A new cluster serves only once three nodes of every group have run. |

The rule ends with the group's first entry. Asking at each election would let one unreachable group stop the failover of all others.
A group that an earlier release has appended already has entries, so it stops only on evidence: a majority of another group is
refused in the handshake and has too few groups to include it. It can serve until its new leader's first probes are answered.

A new cluster of one group with a copied `cluster_id` has nobody to ask. It is another cluster.

## A node with another file

| Directory | Evidence |
|---|---|
| From `node init` or a restore | The file `shard-map`, read before anything else. |
| From an earlier release, with a snapshot | The number of streams in the snapshot. |
| From an earlier release, without one | The IDs, keys and group numbers in its log. |
| Empty | The handshakes of a majority of its group. |

Writing the file at the first start would make a mistake permanent, so a directory without one adopts the map only from a leader that
has applied the whole log under it. The log is checked before any of it is applied. A check in `Apply` alone comes too late: an
earlier transaction whose ID fits both maps takes another path, contradicts the stored history, and the replica is set aside as
corrupt. A log with so few IDs and keys that all of them fit both maps passes, and is then caught only by its peers.

## Commands of another group

The leader refuses them. If one is logged nevertheless, every replica voids it and raises an alarm, and the leader restarts its replica
so that it acknowledges nothing. Stopping instead would stop all five at every replay. The first version voided them under format
version 2 as well, which changed a state hash of the recorded log; there `Apply` now only reports, and the node exits.

## Callers

A node routes by its own map, so a caller with another one gets right answers or refusals for single keys. Exports, lists and backups
address groups by number, and a shorter or reordered list would give a partial result. Each routed request therefore names the group
and the map that it expects. The refusal may be retried, because the node may be the one that is wrong.

Routers still derive the initial map from the number of groups. Moving shards will require them to fetch it; the header and the digest
in each peer frame already reveal an outdated one.

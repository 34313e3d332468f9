# Replacing a machine at a new address

## Problem

Addresses came from the topology file, which each node read once, so a new address meant restarting all 240 nodes and every client.
Consensus also assumes one process per slot. An old machine that returns with its disk and its certificate breaks that assumption:
each of the two processes would see itself removed and rejoin under a new Raft ID, displacing the other.

## Options

These were compared by argument. Only the last was built.

| Option | Drawback |
|---|---|
| Reload addresses from the file | Nothing orders two versions of the file, so the old machine's is as good as the new one's. Clients have no file. |
| Addresses in each group's log | A group cannot commit the address of a member that it needs for its quorum, and 48 logs have to agree. |
| Check a connection's source IP address | Wrong behind NAT, on machines with several interfaces, and on loopback. |
| Revoke the old certificate | Does nothing for a cluster without credentials, and needs the authority's key for each replacement. |
| An entry in the cluster registry, whose revision is the slot's generation | Needs a majority of every group, and five seconds for the lease of the absent node. |

## Design

- A process runs a replica only while it listens on its slot's registered addresses. Otherwise it refuses all requests, so that
  outdated nodes and clients do not count it. It does not exit, because a new machine that was started early has to keep synchronizing.
- That alone is too late for a process that has not learned the entry. So a hello carries the sender's generation, and a node refuses
  every generation below the highest that it has seen. A node that missed the entry drops the old machine as soon as the new one
  talks to it. A learner takes over its slot's voter ID only after all four peers have answered it, and by then all four refuse the old machine.
  Until then the two have different Raft IDs, which joint consensus handles.
- Only nodes with a generation send version 2 of the hello, so a rolling upgrade from commit `200e6a8` still works.
- Two processes without a generation are possible if an operator edits the file and starts the new machine first. A starting node
  therefore asks its peers for its address, and waits if all that answer name another. This catches a mistake, and is no proof:
  if no peer answers within 300 ms, the node starts. An empty node [waits for 10 s](unannounced-machine-with-slow-peers.md).
  [A check at the receiver](address-check-at-the-receiver.md) has since replaced this.
- Clients merge topologies per slot by generation, so the answer of an outdated node cannot undo a change. They also poll without
  failures, because a client that only talks to the leader would not notice that the other four machines have gone.

## Limit

An entry overrides the file for good. Renumbering a whole stopped cluster by editing the file works only for nodes without an entry.

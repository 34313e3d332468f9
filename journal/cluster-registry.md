# Where revocations live

## Problem

A revoked token must be refused by every node, including one that was down, paused or restored from an old disk.
Any node forwards requests under its own certificate, so one node that has missed a revocation is a way into every group.
Changed node addresses need the same distribution, and cannot be in Raft, which needs them to run.

## Options

These were compared by argument; only the last was built.

| Option | Why not |
|---|---|
| Short lifetimes only | It needs an online signing service, and the signing key was meant to be on no server. |
| A revocation file on each machine | An old disk or a missed copy silently accepts the token. |
| An entry in every group's log | A follower's state may be arbitrarily old, so each forwarded call would need a read index. It also changes `Apply`, and cannot hold addresses. |
| Gossip alone | No moment at which the operator knows that the token is dead. |
| Majority writes, synchronization only at start | A node that was paused or cut off during the revocation accepts the token until its next exchange. |
| **Majority writes, and a lease on each synchronization** | Chosen. |

## Argument

A write is sent to all nodes and needs three durable copies in every group. A node is current for 5 s from the *start* of a round in which
it merged the entries of three intact nodes of one group. Any group will do, so a node whose own group is down still forwards for the others.
A round that starts after the write has its copies finds it. If every node answered the write, it returns at once; otherwise it waits 5.1 s,
until the leases of earlier rounds have ended. The lease uses the monotonic clock, which runs during SIGSTOP but may not while a virtual machine is suspended.

"Intact" is the log's old-disk problem again. The first idea, never to count the own disk and always to ask three of four peers, fails
when three restarted nodes are all that is left: Raft works, and no token would be accepted. So an intact node keeps a second copy beside the log's
marker, which survives a crash and is in no backup. A node without that copy needs three intact nodes, or all five of a group: of three copies,
two lost disks leave one. `node vouch` writes the copy too.

One gap remains: a node that confirms a write, loses its disk and synchronizes from two nodes that the same write has not reached yet, all within
that write's 2 s timeout. The entry then has two copies in that group until the next round, a second later.

Status, topology and metrics are served without a lease. With the lease, `cluster status` would have failed exactly when no majority is left.

## Cost

Per node and second, four requests within the group and one to a random other node, each with a 32-byte digest. Entries travel only when digests differ,
and then all of them, which the limit of 4 MiB bounds. A write costs one request per node, which was not measured at 240 nodes.

## What failed

The client first tried node after node, as reads do. Reading the failure detector showed that it ends any attempt that takes a follower more than 200 ms,
which a write that waits for a lease always does. The call now looks for a leader, of any group.

## Idle cost with 240 nodes

`reprise dev --groups 48 --secure` on 16 cores shared with other tests, without a deployment or requests. The comparison is a build whose
round interval is one hour. Each ran once; the figures are the CPU time of all nodes in three consecutive periods of about five seconds.

| Rounds | CPU seconds per period | Per node |
|---|---|---|
| Every second | 44.9, 43.5, 44.5 | 3.7% of a core |
| Off | 29.4, 31.3, 33.1 | 2.6% of a core |

The registry therefore costs about 1% of a core per node. Resident memory was 90 MiB per node against 78 MiB, and still rising in both.
The exchange with a random node of another group usually needs a new TLS connection at this size. Its share was not measured.

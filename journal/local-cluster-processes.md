# Ports and processes of a local cluster

## Problem

Tests and the trace player start many clusters at once, each node opens outgoing connections, and nodes are killed
and restarted. A port that is found by listening on port 0 and closing can be taken before the node starts or while
it is down. A killed node's port must still refuse connections, and no process may outlive its owner. This decision
rests on behavior and tests, not on measurements.

## Ports

| Option | Drawback |
|---|---|
| Pass listening sockets to the node | The parent's copy keeps accepting connections for a killed node, and the node needs a second way to listen. |
| Choose outside the ephemeral range | Needs a lock between clusters, and the range can cover every unprivileged port. |
| **Hold a socket that is bound with `SO_REUSEADDR` and never listens** | Specific to Linux. |

Linux does not assign such a port automatically, refuses connections to it, and lets a Go listener bind it. Two
owners can both reserve a port that they name, so the fixed port of `reprise dev` has an abstract socket as a lock.

## Processes

The parent-death signal follows the thread that forked, not the process, so each child holds a locked thread.
A kill first stops the node, so that its workers can be listed, measured and killed without a race.

Peak memory comes from `VmHWM` of live processes. CPU time of an exited node is the larger of its exit status and
the last sample, because the former omits workers that it had not reaped.

## What failed

The directory lock was first released by closing its descriptor. In parallel tests a restart then sometimes found
the directory in use: a child of another cluster, between fork and exec, still shared the descriptor. It is now
unlocked explicitly.

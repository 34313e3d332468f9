# The pause of an upgrade

## The problem

During an upgrade, nodes answered `unavailable`. The Go, Python and TypeScript clients retried, but a caller like curl failed. An earlier probe with 300,000
suspended transactions in one group on four busy cores paused for 10.7 s.

Reading the code showed three causes of failures and one of delay:

1. A node repeats a forwarded call for only 5 s.
2. At the commit the bridge replaced its process, which ended every open call.
3. The client port was closed between the two processes.
4. Before that, the bridge waited up to 5 s for its calls in progress, although those could not succeed until it had gone.

## Options

| Option | Verdict |
|---|---|
| Queue writes in the leader | A sealed group has no `Leader`, and the queue would end with the process. Reads and waits fail too. |
| Inherit the listening socket across `exec` | That saves new connections, but not the open calls. The state of TLS and HTTP/2 cannot be passed on. |
| Answer open calls with a redirect | curl does not follow it by default. |
| Let the bridge start the successor as its child | The node's process ID would stay with the bridge, which systemd watches. |
| Let the successor run the bridge as its child | Chosen |

Only the process that has accepted a call can answer it, so it has to outlive the start of its successor. The bridge stops its replica, releases the data
directory, and passes the listening socket to its parent. It then forwards its calls to that address as to any other node. The router already tracks
whether an attempt may have applied, so the queue is one hook in its retry loop, and the existing limit on waiting calls bounds it.
The calls that end the upgrade therefore have a pool of their own.

Reads bypass that loop, because each node coordinates its own. The first version missed that, and passed its test once. Six more runs all failed.
A read that fails during an upgrade is now repeated through the router.
One run of ten under load failed with EOF: the bridge exited right after a slow call, while that client reused its connection. It now waits for 2 s without a call.

The child costs three things. A killed parent's child can hold the data directory a moment longer, so a start waits for the lock. The fifth
release does not wait, and a promise check that started it right after a SIGKILL saw it exit. SIGSTOP to the node's
process ID does not stop the bridge. The earlier bridges replace their process from any thread, which loses the parent-death signal, so a node that starts on
data before format 6 keeps the earlier behavior until its next restart.

The previous leader has voted for itself, so it needs no message to campaign first. That also keeps the leaders on their machines.

## Measurements

With 62,500 suspended transactions and 625 contracts/s in one group, whose five nodes and clients shared five cores, no call failed. In three runs the longest took 2.2, 2.4 and 3.1 s.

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

`go test ./tests/compatibility -run TestMeasureUpgradePause -v -pause-transactions COUNT` upgrades one group of the fifth release under 625 contracts/s.
Its five nodes and the clients shared five cores of a machine that ran other tests. The JSON clients never retry. Several groups were not measured.

| Suspended transactions | Longest call in Go | Longest call in JSON | Failed calls |
|---|---|---|---|
| 62,500, before the last changes to the bridge's exit | 2.2, 3.1 and 2.4 s | 1.6, 2.1 and 1.7 s | None |
| 62,500 | 2.3, 1.5 and 1.7 s | 2.0, 1.2 and 1.3 s | None |
| 1,000,000 | 15.2 s | 15.4 s | In JSON, in both of two runs |

One run of six missed the goal of 3 s. With a million transactions the conversion took 11.7 and 12.7 s; only the second run timed its calls.
The starts of the whole pause then arrive at once, and the leader's admission control refuses some as overloaded. One such call got `unknown`,
because an earlier attempt might have applied. Converting most rows before the pause would shorten it, and is not built.

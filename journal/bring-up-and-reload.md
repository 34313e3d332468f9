# Bring-up, reloading and shutdown

## Why `node init` stays

`cluster init` could tell running, empty nodes to form their groups, as CockroachDB's does. But five empty nodes of a new group look
exactly like five nodes whose disks were lost. The difference would have to be stored elsewhere:

| Record of "already created" | Failure |
|---|---|
| The other groups | A cluster with one group has none. |
| The operator's directory | It is copied, restored, or created again by the automation that also replaced the disks. |
| A file on each node that is consumed | Configuration management puts it back. |

An interrupted bootstrap must also be repeatable, which contradicts "once". A re-created group would silently lose money that
other groups have committed against. `node init` is one line in an installation that has to run on each machine anyway.

## SIGHUP rather than watching the file

A file that an editor or `scp` has written in part can be valid TOML without its `[endpoints]`. A watcher would apply it, and each
fetch would then fail its transaction. A signal says that the file is complete. The risk of a forgotten node is covered by the hash of
the endpoints in `cluster status`, and a file counts only as [one vote](replicated-configuration.md). The fetch client swaps its endpoints on the loop, so the test of `idempotent` and the request
see one configuration.

## Shutdown

A leader used to step down at once, so the next one recorded an unknown outcome for each claimed request. It now stops claiming, waits
for the replies, and waits for one further log entry. The price is that new requests to such endpoints wait for the slowest one in flight.
Passing replies to the next leader would avoid that, but needs a new message between nodes for a rare event.

`TestRollingRestartFinishesFetchesThatAreNotIdempotent` restarts all ten nodes of two groups with TLS, under 24 closed-loop callers and an
endpoint that takes 20 ms and is not idempotent. One run, on 16 cores shared with other tests, from start to commit:

| | Contracts | p50 | p99 | Maximum |
|---|---|---|---|---|
| Before | 1,005 | 65 ms | 85 ms | 95 ms |
| During the restarts | 4,399 | 63 ms | 88 ms | 147 ms |

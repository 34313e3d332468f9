# The Go client through a tunnel

**Found by** a review of the project's records, by a model.

**Symptom.** Through a tunnel to one node, the Go client connected, and then every call failed with `unavailable`.

**Cause.** It used the given address only to read the topology, and disabled forwarding.

**Fix.** If the address that answered is not in the topology, `New` asks every node once. If none answers, the router sends its calls through that address, with
forwarding. It returns to direct calls once a node answers a refresh of the topology. Replacing every node's address by the tunnel would have been simpler, but one
node would then answer for all in a status or an upgrade.

A check of that fix, by a model, found that `ssh -L P:127.0.0.1:P` gives the tunnel an address of the topology, so that it was not detected. `New` now always
requires an answer from a second address. It asks the seed's own group first, and the other groups 250 ms later.

**Cost.** `New` takes up to 2 s longer where packets to the nodes are dropped. Calls for particular nodes, as in backups and upgrades, still fail.
They would need a node that proxies every procedure to every other node. That was not built, because one exposed node would then expose all.

**Tests.** `TestClientWorksThroughTunnelToOneNode`, `TestClientDetectsTunnelWithAddressOfFollower`, `TestKnownIssueCallsToParticularNodesBypassTunnel`.

## Lists and descriptions

`tx list`, `tx describe` and `counter reserved` failed too, because the client asked each leader itself. Every node already offers these three calls, so the client now uses
those of the tunnel's node. `TestInspectionWorksThroughTunnelToOneNode` failed before the fix. An export of counters was left unchanged: it is a stream, and the
retries and the timeout of these calls would repeat or interrupt it.

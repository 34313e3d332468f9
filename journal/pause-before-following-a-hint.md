# The Go client paused before it followed a leader hint

Found by CI: `TestUnavailableGroupGetsOnlyProbes` ended its backlog 204 ms after an outage, against a limit of 200. It failed in 2 of 300 runs, and in 3 of 300 at 94077829.

**Cause.** After `unavailable`, the client pauses for up to 100 ms and tries another node. That node named the leader, which counted as a further failure and cost a second pause.

**Fix.** A batcher follows a hint at once, but never twice in a row, so stale hints cause no busy loop.

**Test.** The same, with a limit of 140 ms. It passed 1,000 of 1,000 runs at 135 ms.

**Cost.** A leader that refuses writes gets up to twice as many probes of 256.

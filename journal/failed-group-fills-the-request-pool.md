# Requests for a failed group filled a node's pool

**Found by** an independent test, by a model. With one of two groups killed, a node that got 2,000 single starts per second for each refused about 5,000 of the 24,000 for the healthy one.

**Cause.** Each request for the failed group kept its place in the pool of 8,192 during the 5 s of its retries.

**Fix.** Once a group has failed for 200 ms, its calls count towards half of the pool, and further ones fail at once with `unavailable`. Each group may always have 64, so that one outage does not hide another group's
recovery. Waits have the same rule, and reads a quarter of the pool. Evicting the oldest request was rejected: under overload it would turn accepted writes into unknown outcomes. The same test then had no refusal.

**Cost.** Above about 2,000 forwarded calls per second and node, some fail during an ordinary election instead of waiting. Large bodies for a failed group can still fill the pool's bytes.

**Tests.** `TestCallsForAFailedGroupAreBounded` and `TestReadsThatWaitForAGroupAreBounded`. Neither runs real processes, which need 8,192 connections for this.

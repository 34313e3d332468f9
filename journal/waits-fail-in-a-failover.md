# Thousands of waits failed in an ordinary failover

**Found by** an independent test, by a model. With 18,000 waits on one follower, 7,194 got `unavailable` after the leader's kill. An earlier build had lost 148.

| Waits | Cause | Fix |
|---|---|---|
| 1,616 | The [bound for a failed group](failed-group-fills-the-request-pool.md), 16,384, also ended waits that were already in the pool. | It refuses only new ones. |
| 5,578 | Their 5 s of retries ended while they queued for a busy node, although a probe had found the new leader. This share depends on the machine's load: another run had 250. | A wait ends when its group's outage has lasted 5 s, or after 20 s of its own. |
| Later ones | Only a finished call ended an outage, and a wait stayed counted until its answer. So the bound outlasted the recovery. | A probe that finds a leader ends the outage, and only groups in an outage count. |

**Tests.** `TestWaitsAboveTheBoundOutlastAFailover` and `TestWaitTimesOutWithItsGroupsOutage`. Neither runs real processes, which need 18,000 connections for this.

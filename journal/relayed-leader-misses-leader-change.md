# A relayed leader did not learn another group's new leader

Found by an independent check of [the relays](failed-link-between-leaders.md), by a model.

**Symptom.** A leader reached no node of another group directly, and that group's leader stopped while their stream was idle. Nothing committed across the groups
until the stopped node returned, in five of six runs.

**Cause.** Only the route to the presumed leader was tested, so the probes of the other four nodes used dead links.

**Fix.** If no leader is known, or the presumed one answers on no route for 2 s, a probe tests the routes to all five nodes. They get relays by the existing rule, and
their answers name the leader. No protocol changes.

In two runs on real processes all 107 transactions committed, against 25 before. The longest times without a commit were 13.4 and 14.3 s, of which 7 s had no load.

**Cost.** A node that waits for an unreachable group sends up to 45 small pings per 200 ms instead of 9.

**Open, not attempted.** A route with two relays, and a second hop for forwarded client requests. Each needs a change of protocol and a new guard against loops.

**Test.** `TestRelayedLeaderLearnsLeaderChangeOfIdleGroup`.

## A deposed leader hid its successor

Found by an earlier check, by a model, which left a test.

**Symptom.** As above, but the other leader was cut off from its followers instead of stopped.

**Cause.** It still echoed pings, so the other four routes were never tested. It answered each probe, but knew no successor.

**Fix.** The directory records whether each node's latest frame named a leader. If that of the presumed leader did not, a probe tests all five routes.

**Rejected, not built.** Testing all five whenever the leader's route has a relay misses a deposed leader whose direct link works, which failed in the same way.
Testing them at every probe adds pings to a link that is merely busy.

**Cost.** The additional pings also leave during an ordinary election of the other group.

**Test.** `TestLeaderFindsTheSuccessorOfAReachableDeposedLeader`. Both of its cases failed before the fix.

## Forwarded requests still use no relay

One design was examined, and not built. A node could let a follower of the other group forward the request, which cannot form a loop. But a dead link looks like
a crashed leader: the call fails, and the followers still name that leader. Every ordinary failover would then nest two series of retries, and the router would have to
combine their knowledge of whether a write has applied. Its watchdog also ends slow attempts on followers. See `TestKnownIssueForwardedRequestUsesNoRelay`.

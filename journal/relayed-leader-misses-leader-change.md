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

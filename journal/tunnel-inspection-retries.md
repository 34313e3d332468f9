# Inspection through a tunnel retries without a limit

**Found by** an independent check of the lists and descriptions in [client-through-tunnel](client-through-tunnel.md), by a model.

**Symptom.** On real processes, with a group that had lost its majority, `tx describe` and `counter reserved` failed after 10 s with direct connections.
Through a tunnel they took the whole `--timeout` of 30 s, and `Client.DescribeTransaction` returned only when its context ended after 45 s. The errors named the right group.

**Cause.** The node returns `unavailable` after it has waited 10 s for the group. `routing.CallAnyNode` treats that as a failure of the node, and repeats the call until its context ends.

**Fix.** `runInspection` starts no further attempt after 9.9 s. It does not end the context then, because that would replace the node's error, which names the group.
For the same reason, an attempt may last 25 s instead of 10 s. On real processes, the three calls now failed after 10.5 to 10.8 s, in one run.

**Cost.** A node that answers probes but not the request delays the error for those 25 s.

**Test.** `TestInspectionThroughTunnelDoesNotRetryAfterGroupTimeout`, which failed before the fix. The check's own test answered at once and allowed three attempts.
A limit on attempts would end the retries during a short interruption of the tunnel, so the test's node now waits 10 s like a real one, and only one attempt is allowed.

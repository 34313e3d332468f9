# Inspection through a tunnel retries without a limit

**Found by** an independent check of the lists and descriptions in [client-through-tunnel](client-through-tunnel.md), by a model. It is open.

**Symptom.** On real processes, with a group that had lost its majority, `tx describe` and `counter reserved` failed after 10 s with direct connections.
Through a tunnel they took the whole `--timeout` of 30 s, and `Client.DescribeTransaction` returned only when its context ended after 45 s. The errors named the right group.

**Cause.** The node returns `unavailable` after it has waited 10 s for the group. `routing.CallAnyNode` treats that as a failure of the node, and repeats the call until its context ends.

**Possible fix, not built.** Let `runInspection` start no further attempt after 10 s.

**Test.** `TestKnownIssueInspectionThroughTunnelRetriesWithoutLimit`.

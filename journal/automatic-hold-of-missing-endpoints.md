# The automatic hold of a missing endpoint affects timers

Found by an independent check of [that hold](implied-send-after-restore.md), by a model, on real nodes.

| Symptom | Cause | Test |
|---|---|---|
| Step 9 reached one group, the other stayed in `timers_held`, and a waiter got `ErrLockTimeout`. | Only the first group had an open transaction of the deployment that declares the endpoint. Only it added the hold, so the hashes of the decisions differed. | `TestKnownIssueMissingEndpointPreventsCompletionOfAnInterruptedResume` |
| In a topology without endpoints, overdue timeouts of 10 s fired 10 s after `resume`. Before `7a91c2a5` they fired at once. `--endpoint-requests` refused the endpoint's name. | Any endpoint policy postpones waits for messages, and only that of a configured idempotent endpoint can be changed. | `TestHoldOfAMissingEndpointCanBeRemoved` |

**Fix of the second bug.** `--endpoint-requests` accepts a missing endpoint that has a policy or that a deployment declares.
The postponement remains, because a sender may be waiting for that endpoint.

**Failed attempt.** The hash and the postponement counted only the policies of a group's configured idempotent endpoints. That
[caused two wrong timeouts](ignored-policies-of-missing-endpoints.md) and was undone, so the first bug is open.

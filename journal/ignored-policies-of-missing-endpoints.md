# Ignoring the policies of missing endpoints causes early timeouts

Found by an independent check of [that fix](automatic-hold-of-missing-endpoints.md), by a model, on real nodes. Both bugs were regressions of `52636b21`. Undoing its change to the engine fixed them, and both tests fail with that change.

| Symptom | Cause | Test |
|---|---|---|
| Step 9 reached one group. The other had the same policies but stayed in `timers_held`, and a waiter got `ErrLockTimeout`. | `hashDecisions` depends on the group's configuration. The second group had none, or had not reloaded it. | `TestGroupsWithDifferentConfigurationsCompleteAnInterruptedResume` |
| A wait of 12 s timed out at step 9. Its message came 3 s later, after the held endpoint was added and released. | The policy of a missing endpoint no longer postpones waits, but fetches from it still wait. | `TestHoldOfAMissingEndpointPostponesTimeouts` |

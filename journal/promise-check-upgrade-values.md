# The promise check could not read its own values after an upgrade

A developer, a model, ran the full `make promise-check`. It ended before its restores with `expected an object, got 1`, and violated
`2.reads-are-snapshots`, `aborts-justified` and `operations.no-abort`.

The cause was in the check. Commit `3a2311f4` made the values of `sequences` objects of varying size, but the upgrade scenario begins with the program of
the previous release, which stores numbers. The workload recorded 0 for each, and the present program aborted on them. CI ran no
upgrade scenario, so nothing showed that.

A value without padding is now a number, and increments add padding only after the migration to the present program. No claim or limit changed.
`TestUpgradeCheck` runs the scenario in CI. It failed with the same message before the change.

Once the run reached its restores, it showed three more mistakes of the check:

| Symptom | Cause | Change |
|---|---|---|
| Every `resume` was refused. | Transactions of the previous release have uncertain keys. Commit `462ebeb4` had blamed a busy machine and repeated the command, but nothing continues in the state `paused`. | The repetition is removed. The check uses the documented commands for a service that is down, and each must succeed at once. |
| 2,350 expired IDs accepted other content. | The scenario never raised the version to 4, so the whole run tested version 3. That also revealed [a bug](repeated-start-after-version-3-restore.md). | It runs `cluster upgrade --to 4`. |
| 20 transactions were open on an idle cluster, and 4 timeouts had not fired. | Their timers had up to 15 s left, and the cluster counts as idle after 10 s. | Such a restore waits 15 s first. |

# The promise check could not read its own values after an upgrade

A developer, a model, ran the full `make promise-check`. It ended before its restores with `expected an object, got 1`, and violated
`2.reads-are-snapshots`, `aborts-justified` and `operations.no-abort`.

The cause was in the check. Commit `3a2311f4` made the values of `sequences` objects of varying size, but the upgrade scenario begins with the program of
the previous release, which stores numbers. The workload recorded 0 for each, and the present program aborted on them. CI ran no
upgrade scenario, so nothing showed that.

A value without padding is now a number, and increments add padding only after the migration to the present program. No claim or limit changed.
`TestUpgradeCheck` runs the scenario in CI. It failed with the same message before the change.

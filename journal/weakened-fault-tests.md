# Fault tests that had become weaker

**Found by** an independent reading of the project's history, by a model.

| Change | State |
|---|---|
| The late lock, the waiting reservation and bounded lock grants were no longer tested strictly. | The journal's entries on those bugs have the fixes and the tests. |
| The bound of `TestFaultyFollowerDelaysFewTransactions` rose from 20 to 40 ms. | It is right. The promised delay is `attestation_wait` plus 10 ms, or 60 ms, which the test also requires of every transaction. |
| The simulator and the rolling upgrade test covered no real upgrade. | Restored for version 3; see [simulated-upgrades](simulated-upgrades.md). |
| `TestDamagedRequestIsNotRetried` no longer requires the leader to find the damage. | Restored; see [damage-of-the-sent-request](damage-of-the-sent-request.md). |
| The restore workload skips repeated starts of a child's ID. | Not examined yet |
| Random seeds miss planted bugs that they used to catch, and several checks have exemptions. | Not examined yet |
| The promise check accepts more aborts, and never runs `--hold-timers`, retention or overload. | It runs them, and [still accepts some aborts](promise-check-held-timers-retention-overload.md). |

# Overdue contracts aborted after a hold, and two undone fixes

Found by an independent check of [the previous changes](held-request-timeouts.md), by a model. Each symptom showed in 10 of 10 contracts.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Paid contracts aborted with `deadline` at `resume --abort-overdue --uncertain-keys=send`. | One entry applied the decision and started the timers, so the deadline preceded the request. | The status counts overdue transactions that wait for a request, a step or their commit. `resume` starts no timers while there is one, unless that call passes `--uncertain-keys=hold`. | `TestResumeStartsNoTimersBeforeOverdueRequestsEnd`, `TestOverdueTransactionIsActiveFromItsHoldUntilItsCommit` |
| Without any restore, a named retry got a stored 402 forever. After a restore, a request got the receipt of its fallback. | A named request kept its key after a 4xx. | Undone: the retry gets a new key. | `TestRetryGetsANewFetchIDAfterARefusal` |
| `--repeat-upgrade` paid children twice under `hold`. | The flag also applied to starts by programs. No sleep ends in `timers_held`, so a child that preceded the upgrade in the source followed the flag. | Undone for children: their keys derive from operation numbers, and stay uncertain. | `TestRepeatedUpgradeLeavesTheKeysOfAChildUncertain` |
| The documented steps sent requests before they held the endpoint. | The first `resume` ends the pause. | That command has the hold. | None; only the manual changed. |

**What remains.** A named retry after a 4xx in the source is again paid twice unless the endpoint is held; see `TestKnownIssueRetryInTheSourceIsPaidAgain`.
With one key it fails against a service that stores refusals, and with two keys the backup cannot tell which one the source used. `TestRandomRestoresPayNothingTwice`
therefore gives the source refusals only if the endpoint is held. `send` is unsafe for a child that the source started after its upgrade, which the manual lists.

**Cost.** One more command in a restore with overdue held requests. No time was measured.

`TestPendingRequestOfABackupHasAnUnknownOutcomeAtItsTimeout` restores a check of the recorded choice that the previous changes had removed.

**Waiters.** A later check, by a model, found that 49 of 50 paid contracts aborted with `lock_timeout`. The holder of the lock waited for its request but was not overdue,
and its waiters were overdue but not active. Now all overdue transactions count as active while any group has work for its leader. No group has such work while a release travels between
groups, which a rerun showed, so `resume` also requires equal numbers of open transactions in two statuses a second apart. A longer stall between two groups can pass that check. The cost is that clients must pause before
the timers start. See `TestResumeStartsNoTimersWhileOverdueTransactionsMayWaitForAnother`.
That check was [later replaced](waits-during-a-restore.md).

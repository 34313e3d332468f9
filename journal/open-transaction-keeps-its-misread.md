# An open transaction kept its wrong read after the upgrade

**Found by** an independent check of the operator's tools, by a model, with the real previous release. **It is partly open.**

**How it showed.** 40 transactions read a lost value as absent, and waited for a message. After a complete stopped upgrade, the keys had their values again.
The messages then caused 80 payments for 40 invoices, and the commits overwrote the repaired keys.

**Cause.** The repair corrects the map. A record keeps its answers, because the logged steps depend on them.

**Mitigation.** The upgrade steps now pause every deployment, and cancel such transactions and review the keys before anything resumes. In that check's script,
`tx describe` showed all 40 locks during the pause, `tx cancel` ended them, and there were 40 payments. The nodes had logged only 23 of the IDs.
The same steps before the first `restore resume` also gave 40 payments.

**Fix for reads under a lock.** Nothing can write a key while a reader holds its lock, so a recorded value that differs from the committed one proves a wrong read.
`cluster upgrade --to 4` and the first `restore resume` scan the open transactions, and send the hash of each such choice to the participants. The owner
compares it in the same event in which it finds the lock still held, so a commit meanwhile causes no false report. Both commands fail until the listed
transactions are cancelled. `Apply` is unchanged, so replicas cannot diverge.

In the check's script, both commands listed all 40 transactions. After their cancellation there were 40 payments, and the control ran without a refusal.
The command also listed the 20 readers of a lost value that `TestUpgradeDoesNotRepeatLockAfterAnswersWithLostValue` leaves open, so that test now skips the check.

**Cost.** One filter and one call in the inspection API, and the flag `--keep-wrong-reads` for transactions that cannot be cancelled. With 300,000 intact lock holders in two
groups on 3 cores, the command took 1.8 s instead of 0.03 s, and up to 4.6 s while 20,000 of them committed. It listed none. 3 million were not measured.

**Open.** A read without a lock proves nothing, because its key may have changed. The record still has the wrong value, so a transaction continues with it if its
deployment is not paused, or is resumed despite the failure. The Go client's `RaiseFormatVersion` and `ResumeRestore` do not check.

**Rejected by argument, without a prototype.**

- Correcting the record: the logged steps would not replay, and their requests may have been sent.
- Aborting at the raise each transaction whose locked value differs from its record: the home group has the record and the owner has the value, so this reaches only the
  23 local reads. It misses reads without a lock, whose key may have changed since, and it would abort transactions that have paid and disabled cancellation.
- Holding the transaction in `Apply`: it needs a new message between groups, a replicated scan, and a wait of every intact lock holder for its owner's answer.
  A migration ends a hold, so step 7 of the upgrade would release it.
- Checking in `deployment resume`: every later resumption would scan all open transactions.
- Listing them in `backup verify`: transactions can read wrong values between the backup and the stop.
- Aborting every open holder of a repaired key: replicas with different snapshots know different repairs, so they would diverge.

**Tests.** `TestUpgradeAndRestoreRefuseOpenTransactionsWithWrongReads`, and `TestKnownIssueOpenTransactionKeepsItsMisreadAfterTheUpgrade` for the unchanged record.

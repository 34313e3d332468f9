# An open transaction kept its wrong read after the upgrade

**Found by** an independent check of the operator's tools, by a model, with the real previous release. **It is still open.**

**How it showed.** 40 transactions read a lost value as absent, and waited for a message. After a complete stopped upgrade, the keys had their values again.
The messages then caused 80 payments for 40 invoices, and the commits overwrote the repaired keys.

**Cause.** The repair corrects the map. A record keeps its answers, because the logged steps depend on them.

**Mitigation.** The upgrade steps now pause every deployment, and cancel such transactions and review the keys before anything resumes. In that check's script,
`tx describe` showed all 40 locks during the pause, `tx cancel` ended them, and there were 40 payments. The nodes had logged only 23 of the IDs.
The same steps before the first `restore resume` also gave 40 payments.

**Rejected by argument, without a prototype.**

- Correcting the record: the logged steps would not replay, and their requests may have been sent.
- Aborting at the raise each transaction whose locked value differs from its record: the home group has the record and the owner has the value, so this reaches only the
  23 local reads. It misses reads without a lock, whose key may have changed since, and it would abort transactions that have paid and disabled cancellation.
- Aborting every open holder of a repaired key: replicas with different snapshots know different repairs, so they would diverge.

**Test.** `TestKnownIssueOpenTransactionKeepsItsMisreadAfterTheUpgrade`.

# Filtered lists omitted a drained group's transactions

**Found by** two independent tests, by models: `tx list --program` returned 18 of 40 after a drain.

**Cause:** a scan loaded the audits of a block only for the group's own outcomes, not for copies, so a copy had no program.

**Fix:** one predicate decides both whether an outcome is listed and whether its audit is needed.

**Test:** `TestEveryNodeServesTheGroupsOfAResizedCluster`.

## Copies were out of order, and listed twice

**Found by** independent tests, by models. The duplicates were first attributed to failed leaders, but two routes of one shard suffice.

**Cause:** a copy was listed where its move had put it into the history, once for each arrival.

**Fix:** copies arrive in the order of their origin's history, so they form few sorted runs. The scan searches 2 s ahead for runs, keeps them in its cursor, and merges them with the group's own outcomes. Equal copies meet in that merge.

| Option | Assessment |
|---|---|
| An index by end time | It changes the history's format and grows forever, for a list. |
| Refuse a second copy at its arrival | `Apply` cannot read the history. |
| Select the latest copies anew for each page | The time is quadratic in their number. |

**Cost:** once a group has been removed, a scan reads each block twice, and a cursor has eight numbers per unfinished run. If two groups' times differ by over 2 s, a copy can be out of order or repeated, but is never omitted.

**Tests:** `TestDrainedTransactionsAreListedOnceAndLatestFirst` (real processes), `TestScanListsEachCopyOnceAndLatestFirst`.

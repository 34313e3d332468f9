# Filtered lists omitted a drained group's transactions

**Found by** two independent tests, by models: `tx list --program` returned 18 of 40 after a drain.

**Cause:** a scan loaded the audits of a block only for the group's own outcomes, not for copies, so a copy had no program.

**Fix:** one predicate decides both whether an outcome is listed and whether its audit is needed.

**Open:** copies are listed where their move put them into the history, so the list is not latest first. Sorting them needs an index by end time; none was attempted.

**Tests:** `TestEveryNodeServesTheGroupsOfAResizedCluster`, `TestKnownIssueDrainedTransactionsAreListedOutOfOrder`.

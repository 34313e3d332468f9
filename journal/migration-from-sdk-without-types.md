# A migration from an earlier SDK accepted a changed type

**Found by** the project's own records, which had [accepted it](migration-rule.md) to spare the first migration after an upgrade a flag.

**Cause.** The second and third SDK report values, but no types. `7` as `int64` and as `float64` compared equal, and halve differently.

**Fix.** If either executable reports no types and the program has read a value, the migration needs `--unchanged-types`, as for worker protocol 1. One to the transaction's own deployment needs no flag.
A false declaration remains undetectable: the old worker's answers are equal for both types.

**Tests.** `TestEarlierSDKNeedsADeclarationOfUnchangedTypes`. The migration of the third release's program in `idempotency_key_test.go` now requires the refusal first. It and `TestSourceOfEarlierSDKMigratesToItsRebuild` then pass the flag.

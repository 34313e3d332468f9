# `verify` refused a transaction that was cancelled after a fetch

**Found by** an independent check of the clients and connectors, by a model.

**How it showed.** The genuine export of a contract that fetched, waited and was cancelled failed with `the replay made no request for this reply`.

**Cause.** The fix for slow verification replays growing strides of the record. The last stride kept none of the requests that it reported. With strides of one
choice that had been harmless, and every test of the fix used a program that ends.

**Fix.** A last step that is suspended adds its requests too.

**Test.** `TestTransactionThatIsCancelledAfterAFetchIsVerified` tries eight positions of the fetch. Five failed before the fix.

# The upgrade's test accepted an abort after a lost reply

**Found by** a model's review of the tests. Executables of earlier SDKs [are held after a payment](earlier-sdk-aborts-after-payment.md), but the case `lost-reply` expected an abort below format version 5, and `throttled-request` accepted either outcome.

**Trace.** The recording is killed with a claimed request. The bridge is the third release, so its new leader reports the outcome as unknown, and the program returns that error. On real processes, the transaction had aborted before any `cluster upgrade`.
That is an abort after a possible payment, by the rule of the release that wrote the data. The outcome lists the request. The upgrade's steps avoid it by ending the requests before the stop.

**Change.** Both cases accept an abort only below format version 5, without a restore, and before the upgrade has ended. `lost-reply` then loses another reply of the same executable, which must commit by the operator's reply.

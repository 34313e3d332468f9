# Seventeen rejected messages aborted their receiver

Found by a review of the documents and reproduced on real processes, by models.

**Symptom.** A receiver on an older deployment rejected 17 messages of 64,000 bytes, and aborted with `limit_exceeded` before it reached a valid one.

**Cause.** A message enters the record before the program can reject it, and its payload stayed there.

**Fix.** From format version 4, a record that would exceed 1 MiB drops the payloads and attributes of its marked messages. No worker reads them, because
the marker makes every execution skip the choice. A follower's search for a fetch in the prefixes of a record starts again if that happens meanwhile.

| Option | Assessment |
|---|---|
| Exempt rejected payloads from the limit | One record could reach 640 MB, in every receiver of a topic. |
| Give them a limit of their own | It only moves the abort. |
| Drop each payload at its rejection | Every record with a rejection would stop being a prefix of its successors. |
| Drop them only instead of an abort | Chosen. Every record that was possible before still only grows. |

**Cost.** The audit of such a transaction lacks those payloads, and so does `tx describe` from then on.
The guarantees first got an exception for this, on the wrong guess that an open transaction has an audit, which would then be no prefix of the final one.
Only a finished transaction has one (`TestOnlyFinishedTransactionHasAuditedRecord`), and no choice changes, so the exception was removed.
Each compaction copies the record once, and voids the step that the leader has predicted.

**Test.** `TestRejectedPayloadsDoNotFillTheRecord`, which failed before as a known issue.

**Operations.** Each rejection also used one of the 10,000 operations. The SDK no longer counts those (`TestRejectionsDoNotCountAsOperations`).
The worker enforces that limit, so a deployment gains this only when it is rebuilt. Operation IDs can now exceed the limit, which the audit's replay had used as infinity.

**A nearly full record.** A payload that did not fit aborted the receiver before it could reject it. The limit is now checked at the next step, after all of its
markers and before any of its operations or effects. Until then a record may have 2 MiB. That includes other choices behind the message, because one of another branch would
otherwise cause the same abort. It also moves the compaction from the choice to the step.
`TestInvalidMessageDoesNotOverflowANearlyFullRecord` failed before, and `TestValidMessageOverflowsANearlyFullRecord` keeps the limit.
The cost is one more step before an abort for size, and up to 2 MiB in the history of an aborted transaction.

**Still open.** Every replay needs the choice and the marker of a rejection, and the owner a hold, so thousands of them fill the record
(`TestKnownIssueRejectionMarkersFillTheRecord`). Dropping IDs and reasons too would only move the abort, and was not built. Branches that together get
more than the spare 1 MiB before one step also abort.

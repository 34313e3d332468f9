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

**Still open.** A rejection takes an operation and a marker, so some thousands of them still abort the receiver (`TestKnownIssueRejectionsExhaustTheOperations`).
The worker enforces the limit on operations, so a deployment that is already running cannot be changed.
A record without room for a payload also aborts before the program can reject it (`TestKnownIssueInvalidMessageOverflowsNearlyFullRecord`). No fix was attempted.

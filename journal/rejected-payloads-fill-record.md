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

## Rejections leave the record

The choice and the marker of each rejection remained, so 500 of them still aborted a nearly full record. From format version 5, a step that rejects the last choices of a record removes them,
and the same operations wait again. Deployed executables need no change: a replay of the shorter record is their step without the rejection and the operation that continues it.

| Option | Assessment |
|---|---|
| One record element for a run of rejections | Deployed executables cannot read it, and two branches that alternate form no run. |
| Wait again under the same ID | Another owner's grant to the first attempt may be in flight. It would answer the second after its release. |
| Wait again under a request ID that counts attempts in its high 16 bits | Chosen. The owners see the same sequence of requests as before. |
| Also remove a rejected message that other choices follow | The step would have to be discarded, so a flood of invalid messages could starve the other branches. Those keep their marker, and each needs a real choice. |
| A cursor instead of the owner's hold for channels | An abort returns a message to an earlier position, which a cursor would skip. Topics have a cursor; holds of vanished messages are dropped. |

**Cost.** The worker's cached execution has seen the rejected message, so the next step replays the whole record. A wait still searches past every buffered message that it has rejected.

**Tests.** `TestRejectionsDoNotFillANearlyFullRecord`, `TestRejectionsOnSeveralKeysKeepTheWait`.

## Many branches

Branches that together got more than the spare 1 MiB before one step still aborted, as with 50 messages of 60 kB. A message beyond 2 MiB is now postponed: it returns to its owner, and the record gets an empty choice behind a marker.
Every SDK of worker protocol 2 skips that and waits again. The next step removes both like a rejection. Other answers may take the record to 4 MiB until that step.

| Option | Assessment |
|---|---|
| Keep the answers in a queue of the home | A publication is copied for each branch, so the memory has no useful bound. |
| Ask the owner to send the payload again | It needs a new message, pinned copies of publications, and rules for moves. |
| An empty choice that the program rejects by itself | No payload is invalid for every type. |

**Cost.** Such a message is sent again after each step, so the traffic is quadratic in the excess. It counts as returned: another receiver can take it, or it can expire, before the wait is repeated. Protocol 1 still aborts.

**Tests.** `TestMessagesOfALaterReleaseDoNotOverflowTheRecordOfManyBranches` (real processes), `TestInvalidMessagesOfManyBranchesDoNotOverflowTheRecord`.

# A follow-up lost its cause, its fallbacks, and the race with its parent's release

**Found by** independent tests, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| From its second stage on, `GetParentAbort` reported no abort, so 10 of 30 refunds were made. | The stage did not copy `parent_abort`. | It does. |
| A release of its child's executable aborted it. | Its fallbacks dated from its own start. | It inherits the parent's sequences. `ancestor_start_time` keeps that deployment from being removed. |
| It could miss locks and messages of its parent in another group. | An owner that had deferred the abort returned only requests for reservations. | It returns every request of a successor, with its whole timeout. |
| `tx.ID() + "/payout"` was refused as a child's ID. | Every ID with the marker was reserved. | Only the generated suffix is. |

Holding the follow-up back until every owner has answered was rejected: the report of an abort stops waiting after 3 s, and a partition would delay the compensation.
An owner reports a returned wait as blocked to a cancellation, so the home voids the checks in flight when it repeats the request.

**Cost.** One round trip per repetition, only while an outcome is deferred. Follow-ups that are already in a later stage have lost the cause for good.

**Tests.** `TestFollowUpContinuesWhereItsParentHasAborted`, `TestStagesActAsOneTransactionInRandomSchedules`.

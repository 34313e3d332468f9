# The repair of chunk numbers stopped groups after a leader change

**Found by** an independent check of the upgrade, by a model, with the real previous release. The [repair](upgrade-repeats-chunks.md) stopped a group in three cases. One is fixed.

## Fixed: a leader change before the next commit

The repair refused every proof from a later term than the answers, because that leader might have sent the replayed numbers. If the request and its reply are in one term,
only that term's leader has sent the request. It logged the acknowledgment no later than the reply, so it used a lower number, and the proof holds as in the first term.

Each outbox now counts the chunks of the present term. The count is not stored, so a replica that loads a snapshot between the request and its reply still stops.

The tests are `TestCommitWithinLaterTermRenumbersOutbox` and `TestRandomUpgradesAfterLeaderChangesApplyEachDepositOnce`. `TestSenderStopsIfItsChunkNumbersAreUnknown` required
the stop in this case; its leader now changes between the request and the reply.

One run of 3,000 seeds of each random test gave no wrong balance. With leader changes, none of 1,000 intact and 1,000 idle clusters stopped, and 519 of 1,000
damaged ones with messages in flight did. The reported case passes on real processes (one run). The cost was not measured.

## Open: a leader change under load before the raise

`CheckOutbox` stops a damaged group whose numbers are right. These fixes were rejected by reasoning, without a trial:

| Fix | Why it proves too little |
|---|---|
| Count no offset in terms that this release leads. | The log does not name a leader's release, and version 3 allows no new field. An old successor, or a replica that has repaired an ambiguous key differently, can seal other chunks for the same entry. |
| Wait for the receiver's acknowledgment. | Only one of the last chunk excludes an offset, and that chunk may never have been sent. |

A receiver that compares the hash of each chunk's predecessor could give a proof. That changes the protocol between groups, and was not attempted.
The upgrade steps now keep the clients stopped until the raise.

## Open: only aborts follow the answers

The numbers are wrong here, and no reply gives their offset. Accepting a repeated ABORTED would also remove the receiver's stop at its lower clock, which can be the only
evidence that the following chunk is repeated too. Rejected without a trial.

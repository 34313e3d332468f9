# Each stage received the same message again

**Found by** independent tests, by a model.

**Symptom.** One transaction took all three copies of a message for three consumers. A publication that it had rejected returned in the next stage.

**Cause.** Only the holds of the present stage excluded a message, and the next stage did not copy `topic_cursors`.

**Fix.** While a consumed message exists, each stage inherits a hold like that of a rejection. Snapshots, exports and moves already handle those. A list of consumers in the message was
rejected: it can have a million entries, and its owner does not know their IDs. The last consumer used to take over the message's record, so its abort would have returned a message
whose holds had been dropped. Such a record now stays.

An independent check found that a move undid this: it attached the waiting hold, and answered it, before the inherited one. Moves now transfer the waiters last.

**Cost.** A commit copies one hold per such message, and their owners take part in the next commit. A stage that committed before the upgrade has left no hold.

**Tests.** `TestStagesActAsOneTransaction`, `TestMoveGivesNoStageTheMessageOfAnEarlierOne`, `TestReturnedMessageDoesNotReachALaterStageOfItsConsumer`.

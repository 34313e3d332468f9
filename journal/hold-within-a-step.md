# A hold in the middle of a step paid twice

**Found by** an independent test, by a model.

**Symptom.** After a payment, one step issued a second payment and an `Until` beyond ten years. The transaction was held, but that payment left. After a migration it left again, and the transaction aborted with `replay_mismatch`.

**Cause.** The operations were issued one by one, and a hold ended the step before it had counted them. An answer that filled the record did the same.

**Fix.** All operations are checked before the first takes effect. From then on the step applies whole, even if an answer fills the record. If the record is already too large, only the waits of rejected messages are repeated.
The conversion counts the operations that the fourth release has issued in such a step.

**A lead that was ruled out.** `Cancel` overtook no postponed message in `TestCancellationFollowsPostponedMessages`, at any of eight rounds, with keys in the home group or in another one. The grant counts as work before it is postponed,
and the repeated wait is awaited like a new one. That test has only channels.

**Cost.** One more pass over the operations of a step.

**Tests.** `TestStepWithAnInvalidWaitSendsNoPayment` on real processes, `TestStepWhoseAnswerFillsTheRecordAppliesWhole` and `TestConversionCountsTheOperationsOfAStepThatWasHeldHalfway`.

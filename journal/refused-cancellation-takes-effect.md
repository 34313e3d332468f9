# A cancellation that was reported as refused aborted a later stage

**Found by** an independent test, by a model. A client's first attempt went to a paused follower, and its retry was refused because the stage had paid. The follower resumed after that stage had committed,
and forwarded the attempt: 5 of 20 transactions aborted after `failed_precondition`.

**Cause.** The three clients and the forwarding node took that code as final for earlier attempts too. That holds only once the transaction has committed. Every other reason ends with the stage.

**Fix.** Such a refusal has `may_cancel_later`. After an unanswered attempt it becomes `outcome_unknown`, whose message has the refusal. An attempt that was answered as pending is in the log, so the refusal covers it.

**Cost.** A lost response now hides the refusal of an open transaction, until the caller repeats the call. The tests of the Python and TypeScript clients expected `failed_precondition` in that case,
which a client cannot tell from a delayed request. They now expect that only for a committed transaction, or without a fault. Earlier clients keep the bug.
CI then failed in the bank check, which expected a final answer from one call. It and the link check now repeat the call, under unchanged rules.

**Tests.** Those two, on real processes, and `TestRefusalOfAnOpenTransactionCoversOnlyAnsweredCancellations`.

# A cancellation reported an unknown outcome that it knew

**Found by** an independent run of the freight load under partitions, by a model.

**Symptom.** With a paused leader, `Cancel` of a committed transaction ended with `ErrOutcomeUnknown`, although its retry had learned of
the commit. That error also ended `freight play`.

**Cause.** After an attempt that may have applied, only success and a conflict counted as final.

**Fix.** `failed_precondition` is final for a cancellation. A commit and `DisableCancellation` are permanent, so neither an earlier nor a
delayed attempt can have aborted the transaction. `not_found` stays unknown, because a delayed attempt could meet a later start. The
forwarding nodes share this code with the client. It costs nothing.

**Test.** `TestCancellationOfACommitFailsAlsoAfterALostAnswer`.

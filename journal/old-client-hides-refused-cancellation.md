# The previous Go client reported an unknown outcome for a refused cancellation

Found by an independent check of [logged cancellations](cancellation-lost-with-its-leader.md), by a model. It was a regression of that fix.

**Symptom.** If `Cancel` waited over 0.5 s and the transaction then committed, the client returned `outcome_unknown` instead of `failed_precondition`: 37 of 67 refusals.

**Cause.** The attempt that logs the request fails with `outcome_unknown`. That client then reports every later refusal with the same code.

**Fix.** The present client sends `Reprise-Cancellation-Retry`. For a Go client without it, that attempt waits up to 4 s for its result: 0 of 89 refusals had the wrong code.
Answering `overloaded` was rejected, because a caller that gives up would take a logged cancellation for one without effect.

**Cost.** The other writes in such a client's batch wait as long. A longer wait still ends in `outcome_unknown`, as a leader change does, and a further `Cancel` gets the result.

**Tests.** `TestCancellationThatNeedsFinalResultIsRefusedInItsFirstAttempt` failed before. `TestOnlyGoClientWithoutCancellationRetryHeaderIsLegacy` was written with the fix.

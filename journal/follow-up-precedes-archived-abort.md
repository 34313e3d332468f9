# A follow-up committed before the archive had its parent's abort

**Found by** an independent test, by a model: a follow-up committed 23 ms after the abort.

**Symptom.** A client infers the abort from the follow-up's effects, and starts a replacement. An exact restore undoes the abort, so both can pay.

**Cause.** Only the report of an abort [waited for the cut](restore-undid-an-abort.md). The follow-up was runnable in the abort's own entry.

**Fix.** While the parent has its timer for the archive, the follow-up has `awaits_archived_abort` and takes no step. It counts as having work, so a `Cancel` cannot overtake its `DisableCancellation`.
The aborting parent keeps the shard from moving, and a drain fires the timer, so no export has the flag.

Delaying only the commit was rejected: the participants would stay prepared meanwhile, and block reads.

**Cost.** With an archive and an endpoint with effects, a follow-up began 14-28 ms later in five runs on one group. While the archive lags it waits 0.4 s, and then shares the window of a reported abort.

**Tests.** `TestFollowUpEndsOnlyAfterTheArchiveHasTheAbort` (real processes), `TestFollowUpWaitsUntilTheArchiveHasTheAbort`.

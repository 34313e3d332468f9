# The next stage or the child of a follow-up found the funds of its parent reserved

**Found by** an independent test, by a model.

**Symptom.** After a mass cancellation, 115 to 203 of 300 second stages or children of follow-ups got `insufficient_funds` for funds that only the aborted parent had held.

**Cause.** An owner that defers an abort [knows only the follow-up](follow-up-loses-its-parent.md). If the first stage did not involve that owner, nothing delayed its descendants.

**Fix.** A step of the follow-up that starts another transaction waits for the report of the abort. An owner that defers the abort says so, and until it has applied it, takes part in that outcome and defers it too.

**Wrong guess.** At first every group that had not confirmed the abort took part. A second independent test showed that a follow-up then did not commit during an outage of its parent's group, which is when compensations run.
Returning every later request of that home would cover no child in a third group.

**A silent owner.** If an owner was silent for the 3 s of the report, the descendants still started like a client that has seen `release_pending`. A child in a third group then raced the parent's stream when the owner returned.
They now inherit that owner and the follow-up's number, and name it in their requests to that owner. It returns them until it has applied that abort. Their other work waits for nothing.
A barrier to the parent's home was rejected: it would make them depend on that group long after the abort had arrived.

**What remains.** An owner that fails with the abort in its queue still delays that outcome. The children of an ordinary child are not covered, and the manual does not promise that.

**Cost.** Such a step can be executed twice. While an owner hears a child's group but not the parent's, the child's request to it is repeated once per round trip.

**Tests.** `TestDescendantsOfAFollowUpFindTheFundsOfItsParentReleased`, `TestDescendantsOfAFollowUpFindTheFundsReleasedAfterAnOutage`, `TestChildOfAFollowUpFindsTheFundsReleasedAfterAnOutage` on real processes, and `TestFollowUpContinuesWhileAGroupOfItsParentIsDown`.

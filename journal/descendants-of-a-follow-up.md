# The next stage or the child of a follow-up found the funds of its parent reserved

**Found by** an independent test, by a model.

**Symptom.** After a mass cancellation, 115 to 203 of 300 second stages or children of follow-ups got `insufficient_funds` for funds that only the aborted parent had held.

**Cause.** An owner that defers an abort [knows only the follow-up](follow-up-loses-its-parent.md). If the first stage did not involve that owner, nothing delayed its descendants.

**Fix.** The follow-up notes the groups that have not confirmed the abort. They take part in an outcome that starts another transaction, and defer it behind that abort.

**Rejected.** Returning every later request of that home covers no child in a third group. Waiting for the parent's report ends after 3 s.

**Cost.** While such a group is unreachable, a follow-up that continues or starts a child does not commit. Its requests still leave, and any other follow-up is unaffected.

**Test.** `TestDescendantsOfAFollowUpFindTheFundsOfItsParentReleased`.

# Removing a child's fallback aborted its parents

**Found by** the project's own records, which had accepted it without an argument.

**Cause.** Only the automatic removal kept a deployment on which a child of an open transaction may start. `deployment remove` did not.

**Fix.** Such a deployment counts as used, in `Apply` and in the check before any group removes it. A pause keeps children off a faulty release, and aborts nothing.

**Cost.** The index has only the days of starts, and nothing knows which children a program starts. So any open transaction of an executable that lacks one of the deployment's programs prevents the removal,
if it began no later than the day of the replacement.

**Regression.** The automatic removal shared that check, so every group kept a fallback instead of only the parent's. `TestChildStartsOnTheReleaseThatWasActiveAtItsParentsStart` failed in CI, and the two now have separate checks.

**Test.** `TestFallbackOfAChildCannotBeRemovedWhileItsParentIsOpen`.

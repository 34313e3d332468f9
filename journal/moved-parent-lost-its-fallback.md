# A move aborted a parent whose new group had forgotten its fallback

**Found by** an independent test, by a model, in plain use.

**How it showed.** A group had removed the fallback of a child, because the parent was in another one. A resize moved that parent to it, and the parent aborted with `invalid_argument`.

**Cause.** The move copies the executable. But the group had also dropped its activation, so the parent's start mapped to a time without a release of the child.

**Fix.** A group keeps its last 64 past activations, also without a parent of its own. A move now also copies a fallback that its source has only staged.

**Rejected.** Keeping a fallback's executable in all groups would miss the earlier activations of a release that was rolled back to. Inserting the source's activations would have to match them by the clocks
of two groups, and find free sequences. Keeping all would grow the root, which each entry hashes.

**Limit.** A parent that has been open for more than 64 activations, or whose new group dropped the activation before the upgrade to format 6, still loses that fallback in a move.

**Test.** `TestParentKeepsAFallbackThatItsNewGroupHadRemoved`, `TestMovedParentKeepsItsFallbackAfterRollbacks`, and for the limit `TestKnownIssueMovedParentLosesAnOldFallback`.

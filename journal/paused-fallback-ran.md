# Children paid on a paused deployment

**Found by** an independent test, by a model, in plain use.

**How it showed.** A parent was open, and an old release was the fallback of its children. Their group had removed that release, because only the parent's group keeps it.
`deployment pause` succeeded. When the parent committed, 3 of 10 children ran on the paused release and paid.

**Cause.** A pause ignored the groups without the deployment, and such a group copies a fallback without its pause.

**Fix.** A pause copies the deployment to those groups, and pauses it there. No group removes a paused deployment by itself, so none copies it later.
Copying the flag with the executable was rejected: a `resume` during the copy would miss that group.

A second independent test, by a model, found that an added group still paid: a move omitted the deployments that its source had only copied. It now carries the paused ones
(`TestMoveCarriesThePauseOfADeploymentThatItsSourceHasOnlyCopied`).

**Cost.** The pause of an old release transfers its executable to the groups that lack it. The other groups are paused first. `deployment migrate` to such a copy fails as before, but now advises a repetition, which cannot succeed. That is not fixed.

**Test.** `TestChildWaitsOnAPausedFallbackThatItsGroupHadRemoved`. `TestRollbackAbortsNoParent` now removes its deployment after the pause instead of before, so that it still has a group without it.

# A rollback aborted contracts that start others

**Found by** an independent check of operations, by a model: 200 of 200 delivered contracts aborted with `invalid_argument`.

**Cause:** the newest deployment of the child's group validated an input that another release had written.

**Fix:** under format version 4 the home group adds its deployment's digest to each start.
Earlier versions store the effect as opaque bytes. If the newest deployment refuses the start, the child's leader checks it on the
parent's. If its group has removed that one, see [parent-blocks-reads.md](parent-blocks-reads.md).

Trying every stored deployment was rejected: it would run code that only a dry run has staged, and let any old release accept
an invalid input.

**Cost:** 34 bytes per start in the prepare, and a second execution after a refusal.

**A child in another executable** at first still aborted its parent. Its fallbacks are now the deployments that have had the program since the parent's
deployment was first activated. The parent's start time was rejected as the bound: an unchanged program would then abort for every start after the release.
Retaining all of them would be unbounded for an executable that is never deployed again, so only the two earliest are retained for this purpose. One of those
was released with the parent. A parent that relies on a later one can still abort once that has expired or was removed by an operator
(`TestKnownIssueLaterFallbackOfAParentExpires`).
A stricter `Validate` in the child therefore binds such parents only after they are deployed anew, or after the old release is removed.

**Tests:** `TestRollbackAbortsNoParent`, `TestChildStartsOnItsParentsDeploymentIfTheNewestRejectsIt`, `TestReleaseOfChildExecutableAbortsNoParent`,
`TestChildNeverStartsOnAReleaseThatWasReplacedBeforeItsParents`, `TestFallbacksOfARetainedParentDoNotExpire`.

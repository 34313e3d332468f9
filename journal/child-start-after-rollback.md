# A rollback aborted contracts that start others

**Found by** an independent check of operations, by a model: 200 of 200 delivered contracts aborted with `invalid_argument`.

**Cause:** the newest deployment of the child's group validated an input that another release had written.

**Fix:** under format version 4 the home group adds its deployment's digest to each start of a program that this deployment declares.
Earlier versions store the effect as opaque bytes. If the newest deployment refuses the start, the child's leader checks it on the
parent's. If its group has removed that one, see [parent-blocks-reads.md](parent-blocks-reads.md).

Trying every stored deployment was rejected: it would run code that only a dry run has staged, and let any old release accept
an invalid input.

**Cost:** 34 bytes per start in the prepare, and a second execution after a refusal.

## A failed attempt: fallbacks in other executables

A child in another executable fell back to the deployments that had had its program since the parent's deployment was first activated.
An independent check of that fix, by a model, found that a new parent's child then committed on a faulty release after a rollback, a repeated
`deploy` or the upgrade to version 4. A fallback that an open parent needed could also be removed. The attempt was undone, because an abort is
better than a commit on withdrawn code (`TestKnownIssueReleaseOfChildExecutableAbortsParent`).

A correct rule needs the routes at each parent's start, a record of which releases were withdrawn, and a count of the open parents of all groups per
deployment. The state has none of these: each activation overwrites the previous one's time.

The parent's own deployment had the same defect if a later executable replaced only the child's program, because new parents still start on the old one.
It is now no fallback while such an executable is stored. That also aborts the parents that were open before that release, as the previous version did.

**Tests:** `TestRollbackAbortsNoParent`, `TestChildStartsOnItsParentsDeploymentIfTheNewestRejectsIt`, `TestNewParentDoesNotBypassTheValidationOfItsChild`,
`TestChildNeverStartsOnAReleaseThatWasReplacedBeforeItsParents`.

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
better than a commit on withdrawn code.

A correct rule needs the routes at each parent's start, a record of which releases were withdrawn, and a count of the open parents of all groups per
deployment. The state had none of these: each activation overwrites the previous one's time.

The parent's own deployment had the same defect if a later executable replaced only the child's program, because new parents still start on the old one.
It is now no fallback while such an executable is stored. That also aborts the parents that were open before that release, as the previous version did.

**Tests:** `TestRollbackAbortsNoParent`, `TestChildStartsOnItsParentsDeploymentIfTheNewestRejectsIt`, `TestNewParentDoesNotBypassTheValidationOfItsChild`,
`TestChildNeverStartsOnAReleaseThatWasReplacedBeforeItsParents`.

## Holding the child

**Fix:** format version 4 records, for each program of a deployment, the activation that took its route. Activations and transaction numbers come from one sequence, so the
home group knows without a clock which deployments have had the child's route since the parent started. If the present route rejects the input and one of those accepts it,
the parent commits, and the child opens as held. The earlier release only validates. An operator chooses the child's code with a migration. A repeated `deploy` replaces
nothing, and a release that was replaced before the parent's start does not count, which were the faults of the failed attempt.

Holding the parent was rejected. After its prepare that blocks reads, or needs a way to undo prepares. Before it, the home group would race with the release, and could not see
that the child exists already.

**Cost:** up to four digests per start in the prepare. A child that nobody migrates aborts after 7 days, although its parent has committed, as on a paused deployment.

**What remains:** the parent still aborts if the child has a `Timeout`, which could end it before an operator acts (`TestKnownIssueReleaseAbortsParentOfChildWithTimeout`).
It also does if the accepting release has been removed, or was replaced before version 4.

**Tests:** `TestReleaseOfChildExecutableHoldsTheChild`, `TestInputThatWasNeverValidForAParentAbortsIt`, `TestRejectedChildIsHeldUntilARollbackToAnArchivedRelease`.
The last showed that `reprise verify` failed on a held child that was cancelled, which it now accepts.

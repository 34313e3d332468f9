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

## A second failed attempt: holding the child

Format version 4 recorded which deployments had had the child's route since the parent started. If the present route rejected the input and one of those accepted it,
the parent committed, and the child opened as held until a migration.

An independent tester, a model, deployed a faulty release without the child's validation, and rolled it back. An open parent then committed with invalid input, in 6 of 6 runs.
A release whose `Validate` crashed the worker also counted as accepting. The child could only abort, so the parent's commit lacked the start that it promised.
Excluding withdrawn releases would still commit parents whose input a deliberate correction rejects. The hold was undone, because an abort is the smaller harm.

Holding the parent was rejected. After its prepare that blocks reads, or needs a way to undo prepares. Before it, the home group would race with the release, and could not see
that the child exists already.

## The rule of format version 5

The fallback is the deployment that had the child's program when the parent started. Activations and transactions take their numbers from one sequence, so the home group knows it exactly, once
it keeps the activations that a repetition or a removal would overwrite. Unlike both failed attempts, this never selects a release that came and went after the parent's start, or one that was replaced before it.

Starting on the newest stored deployment that accepts the input was proposed again, and rejected: any old release would bypass a stricter `Validate`, also for new parents.
A parent that started under a faulty release still starts its child there, as it would in one executable. Pausing or removing that release prevents it.

Each migration adds the deployment of its time as another fallback. With only that of the start, a rollback of the child aborted a parent that had migrated to code for the newer child.
Replacing the fallback instead would let a migration to a mere rebuild abort a parent that needs the older child.

Only the home group must keep the deployment, because the child's group copies it. It uses the existing index of start days, so it may keep one for transactions that started up to a day too late.

**Tests:** `TestWithdrawnReleaseDoesNotLetAnInvalidStartCommit`, `TestInputThatWasNeverValidForAParentAbortsIt`.

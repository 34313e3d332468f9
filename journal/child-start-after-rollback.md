# A rollback aborted contracts that start others

**Found by** an independent check of operations, by a model: 200 of 200 delivered contracts aborted with `invalid_argument`.

**Cause:** the newest deployment of the child's group validated an input that another release had written.

**Fix:** under format version 4 the home group adds its deployment's digest to each start of a program that this deployment declares.
Earlier versions store the effect as opaque bytes. If the newest deployment refuses the start, the child's leader checks it on the
parent's. If its group has removed that one, see [parent-blocks-reads.md](parent-blocks-reads.md).

Trying every stored deployment was rejected: it would run code that only a dry run has staged, and let any old release accept
an invalid input.

**Cost:** 34 bytes per start in the prepare, and a second execution after a refusal. A parent whose executable lacks the child's
program still aborts (`TestKnownIssueReleaseOfChildExecutableAbortsParent`).

**Tests:** `TestRollbackAbortsNoParent`, `TestChildStartsOnItsParentsDeploymentIfTheNewestRejectsIt`.

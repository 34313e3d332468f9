# One waiting parent blocked all reads of a counter

**Found by** an independent check of recent fixes, by a model. After five releases, a parent stayed prepared, and 20 of 20 readers of
a counter that it had changed aborted at their deadline. The status was healthy.

**Cause:** each group removed deployments by its own open transactions. The [fallback to the parent's deployment](child-start-after-rollback.md)
then waited without a limit for an operator, while the prepare blocked reads.

**Fix:** before an automatic removal, the leader lists the deployments of all groups and applies the check of `deployment remove`.
The wait is undone: if the deployment is missing anyway, that one parent aborts, as it did before the fallback existed. A bounded wait
was rejected, because one that is long enough for an operator also aborts readers.

**Cost:** nothing is removed while a group is unreachable. While only other groups use an expired deployment, a leader sends one
request per group and second. The simulator has no such request, and removes by the group's own use.

A missing deployment is now [copied](removed-parent-deployment.md), and aborts no parent.

**Tests:** `TestDeploymentIsRetainedWhileAnotherGroupUsesIt`, `TestRollbackAbortsNoParent`.

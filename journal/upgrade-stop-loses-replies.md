# The upgrade's stop of all nodes aborted paid contracts

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** With 20 non-idempotent payments in flight, the documented SIGTERM to all nodes aborted 9 to 20 contracts with `outcome_unknown`, on both
earlier releases. The service had processed every payment.

**Cause.** This release's nodes wait for such replies, but the upgrade stops the nodes of an earlier one, which do not.

**Fix.** No new code runs before that stop, so the fix is in the procedure: stop the clients, wait until no fetch is pending, and then pause the deployments.

**A mistake.** The first procedure paused first. An independent check, by a model, committed 200 of 200 contracts with it from both releases. With deadlines of 20 s,
however, all 200 were paid and then aborted, because a paused transaction takes no step after its reply. The present order has not been run.

**Test.** None in this repository, since the defect is in executables that are already released.

# An exclusion outlived its deployment

**Found by** an independent check of the fix for [skipped replicas](replicas-skipped-under-load.md), by a model.

**How it showed.** After the rollback and removal of a nondeterministic release, the excluded node stayed unready for more than
12 minutes, and no peer was safe to stop.

**Cause.** Nothing removed a deployment from the exclusion. That was harmless until an exclusion affected readiness.

**Fix.** The leader proposes the exclusion without its removed deployments.

**Test.** `TestExclusionEndsWithItsDeployment`, which fails without the fix.

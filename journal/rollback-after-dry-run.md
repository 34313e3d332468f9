# A dry run made the first rollback fail

**Found by** an independent check of recent fixes, by a model. After a dry run of release 3 and the deployment of 2 and 3, `rollback`
was refused as a repetition.

**Cause:** the [check for repetitions](repeated-rollback.md) ordered deployments by their upload, and a dry run uploads.

**Fix:** format version 4 stores each deployment's first activation, which now decides. The refusal says that nothing was changed, and
prints the command with the ID.

**Cost:** one integer per deployment.

**Under version 3** the state must not change, so each replica remembers the first activations that it applies, outside the state hash
(`TestDryRunDoesNotOrderTheReleasesOfVersion3`). A leader that has loaded a later snapshot still orders by upload
(`TestKnownIssueSnapshotOfVersion3LosesTheOrderOfReleases`). Accepting every such rollback was rejected, because a repetition would reactivate the faulty release.

**Tests:** `TestRollbackOrdersDeploymentsByFirstActivation`, `TestFirstActivationIsStoredFromVersion4`.

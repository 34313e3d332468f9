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

No rule on such a snapshot is right. Take two dry runs of B, then `deploy A` and `deploy B`, after which `rollback` must activate A. Take also `deploy B`, `deploy A` and twice
`rollback B`, after which it must not. Both leave B with the number 1 and the revision 6, A with 2 and 4, and no staging time. Their activations can be equal too, because
transactions take numbers from the same sequence. A rule on the gap between the revisions would therefore reactivate a faulty release after a retried rollback, so the refusal stays.

**Tests:** `TestRollbackOrdersDeploymentsByFirstActivation`, `TestFirstActivationIsStoredFromVersion4`.

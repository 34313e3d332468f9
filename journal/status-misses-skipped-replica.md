# The status did not name a replica that a commit had just skipped

**Found by** CI, where `TestMismatchInDistantSiteIsAwaited` failed once. An independent test, by a model, reproduced the symptom with two paused dissenters.

**How it showed.** A payment committed although two replicas dissented, and the status directly afterwards named no skipped replica: 13 and 16 of 20 times.

**Cause.** The state stage got the dispatcher's report only with a peer's status or a tick, so it was up to 200 ms old. The commit itself was permitted.

**Fix.** The dispatcher publishes a report whenever a skip reason changes, before it proposes the decisions. An outcome passes the same queue later.
That alone would leave a race, because a late attestation can make the replica awaited again before the client asks. So the status also names a slow replica
for at least 1 s after a decision has skipped it. At first the next decision ended that, which a review found too early under load.

**Cost.** One comparison of five reasons per batch of the scheduling stage, and one report per change.

**Test.** `TestStatusNamesReplicaThatCommitHasSkipped`, which failed 3 of 3 runs without the fix. The test that failed in CI is unchanged.
Its failure had [a second cause](replica-skipped-for-old-round-trip.md).

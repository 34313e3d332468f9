# A mispredicted failure stopped an intact log

**Found by** the model that wrote the [guard for underivable failures](silent-cases-of-the-map-repair.md).

**How it showed.** Under format version 3, a step failed on a mispredicted record with 30 large values. A leader change or a cancellation followed. All nodes stopped, although no value was lost.

**Cause.** The guard stopped at any later leader's step. But an old leader's step proves that the failure was void there too. Only a leader of this release could undo an abort.

**Fix.** `Apply` accepts the later step. A leader of this release that inherits such a failure logs it again, so the transaction cannot commit. Another abort stops a replica only if it has other evidence of lost values.

**Tests.** `internal/replica/lost_values_failure_test.go` and `TestInheritedFailureReplacesResultOfStep`. They replace `TestFailureAfterUnderivableMisreadGetsNoOtherOutcome`, which required the stop for logs that
differ from intact ones only in one record hash.

**Open.** That hash has 2^30 candidates, so two cases remain (`TestKnownIssueUnverifiedFailureGetsWrongAbort`). With intact data, the next leader aborts for a failure that was mispredicted. With damaged data,
a cancellation or deadline can replace the abort's code, unless the node's history has stored the first abort. The second case stopped the group before.

**Wrong guess.** A first form let a leader repeat the failures of its own term too, which would have aborted after each of its own mispredictions.

## Inherited failures

**Found by** an independent check of that fix, by a model. The second case was found by the model that fixed the first, from the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On intact data, a later leader inherited a failure although a step after the raise was accepted. | `reconcileRecord` returned under version 4 before it cleared the failure. | An accepted step clears it under both versions. | `TestStepAfterRaiseClearsUnverifiedFailure` |
| On damaged data, a restart after the raise lost the failure, so a reported abort could commit. | Snapshots of version 4 had no step histories. | They keep the unverified failures. | `TestSnapshotAfterRaiseKeepsUnverifiedFailure` |
| On intact data, the next leader repeated every mispredicted failure. | Only misreads were searched for its hash. | The replica also computes the hashes of predictions: a prefix with a choice that was recorded later, and a grant after one stale step. | `TestFailureOnPredictedRecordIsNotInherited` |

Still not derived are a predicted message that the transaction never got, a chain of several predictions, and a grant whose stale step precedes the loaded snapshot.

| Alternative, not built | Why not |
|---|---|
| Run the step again | If a misread caused the failure, the step succeeds on the repaired values, and a reported abort commits. |
| Take the outcome from the history | The history is written after the report, and a new follower of an old leader never has that abort. Its absence proves nothing, and `Apply` would differ between replicas. |
| Give a cancellation the code of the unverified failure | That changes the reported outcome in an intact log. |

## Open: a restore loses an unverified failure

**Found by** the model that fixed the snapshots, from the code. `TestKnownIssueRestoreLosesUnverifiedFailure` shows it on one replica's state; it was not run on real processes.

`checkpointer.writeFiles` writes no step histories. If an upgraded replica writes the checkpoint before the failure is repeated, the restored transaction is open and runs its step again,
so a reported abort can commit. No fix was attempted. Adding `step-histories` to the backup would also carry mispredicted failures into the restored cluster.

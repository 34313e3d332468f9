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

## Values that were read before a snapshot

**Found by** a model that compared the previous release's predictions with the guard, from the code. It was reproduced with the model of that release, not on real processes.

**How it showed.** On intact data, a transaction had read 30 large values, and was suspended in a snapshot of the previous release. Its wait timed out, and a step failed on a predicted message. The next leader inherited that failure.

**Cause.** Such a snapshot has no step histories, so every large value of the record counted as a possible misread, although an accepted step had the hash of all of them.

**Fix.** When a suspended transaction gets a choice, its record counts as verified until it gets a suspect one. A void failure on a verified record is not inherited. The result of `Apply` is unchanged.
The mark is in no snapshot, so one that is written between that choice and the failure leaves the old behavior.

**Cost.** Under format version 3, one map entry per runnable transaction whose record has 128 bytes or more. Not measured.

**Tests.** `TestFailureIsNotInheritedForValuesReadBeforeSuspension` failed before. `TestFailureIsInheritedForValuesReadAfterSuspension` fails if a suspect choice keeps the mark.

**Failed attempt at the rest.** A prototype inherited a failure only with other evidence of damage, and otherwise ran the step again. It passed the intact case of `TestKnownIssueUnverifiedFailureGetsWrongAbort`.
But the damaged log has no other evidence either, and its reported abort committed.

| Alternative, not built | Why not |
|---|---|
| The leader neither runs the step nor repeats the failure | With damaged data, a reported abort is open again, and ends with another code. With intact data, the transaction keeps its locks until its deadline, and aborts then. |
| Ask the peers' histories | If all nodes are killed between the report and the write, no history has the abort. |
| Ask other groups | A transaction with only local keys sends them nothing. |

## A restore lost an unverified failure

**Found by** the model that fixed the snapshots, from the code. It was shown on one replica's state, not on real processes.

**How it showed.** An upgraded replica wrote a backup before the failure was repeated. The restored transaction was open and ran its step again, so a reported abort committed.

**Cause.** `checkpointer.writeFiles` writes no step histories.

**Fix.** A replica with an unverified failure writes no checkpoint, and names the transaction. Adding `step-histories` to the backup would also have carried mispredicted failures into the restored cluster.

**Cost.** Backups fail until that transaction's next step, which waits while its deployment is paused.

**Test.** `TestCheckpointIsRefusedUntilUnverifiedFailureIsRepeated` failed before. It replaces `TestKnownIssueRestoreLosesUnverifiedFailure`, which wrote its backup without the checkpointer.

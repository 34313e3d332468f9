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

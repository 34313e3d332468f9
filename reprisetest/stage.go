package reprisetest

import "slices"

// maxAwaitedStages stops a wait for a transaction that continues forever.
const maxAwaitedStages = 10_000

// ListCommittedStages returns the outcomes of the stages that have committed with Continue, in order. It does not skip time.
func (x *Transaction) ListCommittedStages() []Outcome {
	x.cluster.t.Helper()
	x.cluster.runUntilIdle()
	return slices.Clone(x.committedStages)
}

// beginNextStage is called when the outcome of x has turned out to be that of a stage.
func (x *Transaction) beginNextStage() {
	x.committedStages = append(x.committedStages, *x.outcome)
	x.outcome, x.steps, x.record = nil, nil, nil
	clear(x.operations)
}

package simulator

import (
	"bytes"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// queuePollInterval is how often WorkerFaults.IsQueuedForever is evaluated again.
const queuePollInterval = 100 * time.Millisecond

// ExecuteTasks implements platform.TaskExecutor.
func (e *executor) ExecuteTasks(
	path string, encoded []byte, _ bool, deliver func([]*programpb.TaskResult, error),
) (withdraw func(index int, onlyIfSlow bool)) {
	var batch programpb.TaskBatch
	if err := batch.UnmarshalVTUnsafe(bytes.Clone(encoded)); err != nil {
		panic(err)
	}
	faults, isWithdrawn, hasFailed := &e.node.cluster.WorkerFaults, make([]bool, len(batch.Tasks)), false
	var deliverPart func(results []*programpb.TaskResult, err error)
	deliverPart = func(results []*programpb.TaskResult, err error) {
		if hasFailed {
			return
		}
		hasFailed = err != nil
		queued := make([]*programpb.TaskResult, len(results))
		for i, result := range results {
			switch task := batch.Tasks[i]; {
			case result == nil:
			case isWithdrawn[i]:
				results[i] = &programpb.TaskResult{FailureCode: platform.CodeWithdrawn}
			case faults.IsQueuedForever != nil && faults.IsQueuedForever(e.node, task):
				results[i], queued[i] = nil, result
			case faults.KillsWorker != nil && faults.KillsWorker(e.node, task):
				results[i] = &programpb.TaskResult{FailureCode: platform.CodeMachineFault, FailureMessage: "simulated"}
				e.node.cluster.Checker.ObserveFailure(e.node.ID, task)
			default:
				result.WorkerTime = uint32(e.node.TaskDuration.Microseconds())
			}
		}
		if slices.ContainsFunc(queued, func(result *programpb.TaskResult) bool { return result != nil }) {
			e.loop.After(queuePollInterval, func() { deliverPart(queued, nil) })
		}
		deliver(results, err)
	}
	e.Execute(path, encoded, deliverPart)
	return func(index int, _ bool) { isWithdrawn[index] = true }
}

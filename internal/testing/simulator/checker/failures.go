package checker

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
)

// failedTask is an execution that has ended with a failure code, a rejection or a malformed step.
type failedTask struct {
	slot     int
	taskHash uint64
}

// ObserveFailure follows ObserveExecution for a failed step. Any replica may then execute the same task.
func (c *Checker) ObserveFailure(node platform.NodeID, task *programpb.Task) {
	t := c.findStage(task)
	t.failures = append(t.failures, failedTask{node.Slot, xxh3.Hash(wire.Encode(task))})
}

func (t *transaction) hasFailed(task *programpb.Task) bool {
	taskHash := xxh3.Hash(wire.Encode(task))
	return slices.ContainsFunc(t.failures, func(f failedTask) bool { return f.taskHash == taskHash })
}

// hasReproducedFailure reports whether one task has failed on two replicas.
func (t *transaction) hasReproducedFailure() bool {
	return slices.ContainsFunc(t.failures, func(first failedTask) bool {
		return slices.ContainsFunc(t.failures, func(second failedTask) bool {
			return second.taskHash == first.taskHash && second.slot != first.slot
		})
	})
}

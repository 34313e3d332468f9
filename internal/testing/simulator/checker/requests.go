package checker

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// classifyRequest permits a committed fetch if correct code issues it.
func (c *Checker) classifyRequest(g *groupLog, issued engine.Fetch) {
	t, logged := c.transactions[issued.Transaction.Id], issued.Operation
	t.fetchOperations = append(t.fetchOperations, logged.Id)
	// A void step may have had another body under the same digest.
	t.operations[operationKey{logged.Id, logged.Digest}].Body = bytes.Clone(logged.Body)
	var step programpb.Step
	decodeMessage(c.config.Execute([]byte(t.deployments[0]), issued.Transaction.NewReplayTask()).Step, &step)
	isCorrect := slices.ContainsFunc(step.Operations, func(correct *programpb.Operation) bool {
		return correct.Id == logged.Id && correct.Endpoint == logged.Endpoint && bytes.Equal(correct.Body, logged.Body)
	})
	if isCorrect {
		f := c.getFetch(logged.Body)
		f.permittedEndpoints = append(f.permittedEndpoints, logged.Endpoint)
	} else {
		c.countEvent("diverging request")
	}
}

// isFetchReplay reports whether task replays a committed fetch on a prefix of the committed record.
func (c *Checker) isFetchReplay(t *transaction, task *programpb.Task) bool {
	if !slices.Contains(t.fetchOperations, task.KnownOperationCount) || !bytes.Equal(task.Input, t.start.Input) {
		return false
	}
	// t.record lacks the rejection markers of the last step.
	state := c.groups[t.home].state
	number, isOpen := state.FindTransactionNumber(t.id)
	hasTaskPrefix := func(record []byte) bool { return bytes.HasPrefix(record, task.Record) }
	return hasTaskPrefix(t.record) || slices.ContainsFunc(t.retractedRecords, hasTaskPrefix) ||
		isOpen && hasTaskPrefix(state.FindTransaction(number).Record)
}

package replica

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader"
)

// ScanMessages is engine.State.ScanMessages.
func (i *Inspector) ScanMessages(firstSequence uint64, maxCount, maxBytes int, done func(engine.MessageSlice, *request.Error)) {
	holdAnswer(i.leadership, request.NotLeader, done)(i.machine.state.ScanMessages(firstSequence, maxCount, maxBytes), nil)
}

// DeleteMessages calls done once the buffered messages with the given sequences are deleted.
func (i *Inspector) DeleteMessages(sequences []uint64, done func(struct{}, *request.Error)) {
	confirm := holdAnswer(i.leadership, request.OutcomeUnknown, done)
	i.leadership.leader.DeleteMessages(slices.Clone(sequences), func(isApplied bool) {
		if !isApplied {
			done(struct{}{}, leader.NewUnconfirmedError(request.OutcomeUnknown, i.self))
			return
		}
		i.logger.Info("an operator has deleted buffered messages", "count", len(sequences))
		confirm(struct{}{}, nil)
	})
}

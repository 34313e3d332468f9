package steps

import (
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// Lookahead predicts the answer that Apply gives at once to the only operation of a step, so that the next step can
// run before that one is applied. It assumes that a reservation in this group is granted, and asks the state stage
// whether a select finds a buffered message.
type Lookahead struct {
	link      term.StateLink
	inspector *engine.StepInspector
	records   allocator.Bytes
	// selects waits for the next call of FlushQueries.
	selects selectQuery
}

// selectQuery has the arguments of PredictRecord in parallel lists.
type selectQuery struct {
	records, steps [][]byte
	callbacks      []func(predicted []byte)
}

// NewLookahead returns a Lookahead without queries.
func NewLookahead(link term.StateLink, inspector *engine.StepInspector) *Lookahead {
	return &Lookahead{link: link, inspector: inspector}
}

// PredictRecord takes an encoded programpb.Step that ran on record. It calls done, possibly at once, with the record
// after that step is applied, or with nil if the transaction will then not be runnable.
func (l *Lookahead) PredictRecord(record, step []byte, done func(predicted []byte)) {
	switch granted, isSelect := l.inspector.InspectStep(record, step); {
	case granted != nil:
		done(l.records.Clone(granted))
	case isSelect:
		q := &l.selects
		q.records, q.steps, q.callbacks = append(q.records, record), append(q.steps, step), append(q.callbacks, done)
	default:
		done(nil)
	}
}

// FlushQueries must be called after each batch of events.
func (l *Lookahead) FlushQueries() {
	query, count := l.selects, len(l.selects.steps)
	if count == 0 {
		return
	}
	l.selects = selectQuery{make([][]byte, 0, count), make([][]byte, 0, count), make([]func([]byte), 0, count)}
	term.QueryState(l.link, func(copier *stateview.Copier) [][]byte {
		return copier.PredictSelects(query.records, query.steps)
	}, func(predicted [][]byte) {
		for i, done := range query.callbacks {
			done(predicted[i])
		}
	})
}

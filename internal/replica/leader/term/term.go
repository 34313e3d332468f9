// Package term has what all roles of a leader share: the lifetime of the term, and the link to the state stage.
//
// Invariant: no callback that was passed to this package runs after the end of its term.
package term

import (
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// Term is the lifetime of a Leader.
type Term struct {
	loop    platform.Loop
	isEnded bool
}

// New begins a term.
func New(loop platform.Loop) *Term {
	return &Term{loop: loop}
}

// HasEnded reports whether MarkEnded was called.
func (t *Term) HasEnded() bool { return t.isEnded }

// MarkEnded drops the scheduled callbacks.
func (t *Term) MarkEnded() { t.isEnded = true }

// ScheduleCallback runs callback after delay, unless the term has ended by then.
func (t *Term) ScheduleCallback(delay time.Duration, callback func()) {
	t.loop.After(delay, func() {
		if !t.isEnded {
			callback()
		}
	})
}

// StateLink lets the scheduling stage query the state. An answer travels with the applied entries, in order, so it
// describes the state after exactly those entries that the dispatcher has handled when it arrives.
type StateLink struct {
	// PostToState is called on the scheduling stage, and PostToScheduling on the state stage. Each drops its callback
	// if the term has ended on the other stage.
	PostToState      func(callback func(*stateview.Copier))
	PostToScheduling func(callback func())
	// EnsureDeployment is Config.EnsureDeployment. It is called on the state stage.
	EnsureDeployment func(digest []byte, sourceGroup int) bool
}

// QueryState runs read on the state stage, and passes its answer to done, unless the term ends first. read must use
// nothing that the scheduling stage modifies meanwhile.
func QueryState[Answer any](link StateLink, read func(*stateview.Copier) Answer, done func(Answer)) {
	link.PostToState(func(copier *stateview.Copier) {
		answer := read(copier)
		link.PostToScheduling(func() { done(answer) })
	})
}

package leader

import (
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// term is the lifetime of a Leader.
type term struct {
	loop    platform.Loop
	isEnded bool
}

func newTerm(loop platform.Loop) *term {
	return &term{loop: loop}
}

func (t *term) hasEnded() bool { return t.isEnded }
func (t *term) markEnded()     { t.isEnded = true }

// scheduleCallback runs callback after delay, unless the term has ended by then.
func (t *term) scheduleCallback(delay time.Duration, callback func()) {
	t.loop.After(delay, func() {
		if !t.isEnded {
			callback()
		}
	})
}

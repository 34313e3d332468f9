package leader

import (
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// term is the lifetime of a Leader, and the format version of the entries that it proposes.
type term struct {
	loop          platform.Loop
	formatVersion uint32
	isEnded       bool
}

func newTerm(loop platform.Loop, formatVersion uint32) *term {
	return &term{loop: loop, formatVersion: formatVersion}
}

func (t *term) getFormatVersion() uint32          { return t.formatVersion }
func (t *term) raiseFormatVersion(version uint32) { t.formatVersion = max(t.formatVersion, version) }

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

// Package leadertest has the fakes that the tests of several roles share.
package leadertest

import (
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// ManualLoop has a clock that the test advances, and drops timers.
type ManualLoop struct {
	platform.Loop
	Time time.Duration
}

// Now implements platform.Loop.
func (l *ManualLoop) Now() time.Duration { return l.Time }

// After implements platform.Loop.
func (*ManualLoop) After(time.Duration, func()) {}

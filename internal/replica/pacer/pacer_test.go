package pacer

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// manualLoop has a clock that the test advances, and drops timers.
type manualLoop struct {
	platform.Loop
	now time.Duration
}

func (l *manualLoop) Now() time.Duration        { return l.now }
func (*manualLoop) After(time.Duration, func()) {}

func TestPeriodFollowsTheDurationOfABatchWithinOneAndTwoIntervals(t *testing.T) {
	const interval = 30
	for batchDuration, expected := range map[time.Duration]time.Duration{10: interval, 45: 45, 500: 2 * interval} {
		loop := &manualLoop{}
		p := New(loop, interval, 4)
		var startTime, period time.Duration
		for ; loop.now < 100*interval; loop.now++ {
			if p.TryAcquire(fullCostItemCount, loop.now < startTime+batchDuration) {
				startTime, period = loop.now, loop.now-startTime
			}
		}
		if period != expected {
			t.Errorf("batches of %v have the period %v, expected %v", batchDuration, period, expected)
		}
	}
}

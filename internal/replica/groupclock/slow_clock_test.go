package groupclock

import (
	"testing"
	"time"
)

func TestSlightlySlowClocksDelayNoTimer(t *testing.T) {
	const offset = -1900 * time.Millisecond
	for _, offsets := range [][]time.Duration{{0, 0, offset}, {offset, 0, 0}, {0, 0, offset, offset}} {
		loop := &manualLoop{now: time.Second}
		clock := New(loop)
		loop.receiveSamples(clock, 0, 0, 0, 0, 0)
		clock.ObserveEntry(clock.GetTime())
		loop.offset = offsets[0]
		for range 1800 {
			loop.now += time.Second
			loop.receiveSamples(clock, 0, offsets[1:]...)
			clock.ObserveEntry(clock.GetTime())
		}
		if lag := time.Duration(loop.getTrueTime()-clock.GetTime()) * time.Microsecond; lag < 0 || lag > tolerance {
			t.Errorf("with the clock offsets %v the group time lags by %v, expected 0 to %v", offsets, lag, tolerance)
		}
	}
}

package read

import (
	"math"
	"testing"
	"time"
)

func TestFastestClockFollowsTheHighestRecentSample(t *testing.T) {
	const epoch = int64(1e15)
	var clock FastestClock
	expectOffset := func(now time.Duration, expected int64) {
		t.Helper()
		if offset := clock.estimateTime(now) - epoch - now.Microseconds(); offset != expected {
			t.Errorf("the offset at %v is %d, expected %d", now, offset, expected)
		}
	}
	clock.ObserveTime(0, 0)
	if estimate := clock.estimateTime(0); estimate != math.MinInt64 {
		t.Errorf("the estimate without samples is %d", estimate)
	}
	clock.ObserveTime(epoch+30, 0)
	clock.ObserveTime(epoch+10, 0)
	expectOffset(time.Second, 30)
	clock.ObserveTime(epoch+clockSampleWindow.Microseconds()-5, clockSampleWindow)
	expectOffset(clockSampleWindow, 30)
	expectOffset(2*clockSampleWindow, -5)
	if estimate := clock.estimateTime(3 * clockSampleWindow); estimate != math.MinInt64 {
		t.Errorf("the estimate after the expiry of all samples is %d", estimate)
	}
}

func TestTimeOfAnotherLeaderRaisesNoOwnerFarAhead(t *testing.T) {
	f := newFixture(t)
	server := f.owner.server
	server.config.FastestClock.ObserveTime(f.getTime()+time.Hour.Microseconds(), f.loop.Now())
	if lead := server.estimateFastestTime() - f.getTime(); lead != maxLeaderLead.Microseconds() {
		t.Errorf("the owner's estimate is %d µs ahead of its clock, expected %v", lead, maxLeaderLead)
	}
}

package groupclock

import (
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// GetLatestTime returns the latest that the true time can be, or zero if that is within tolerance of entryTime, the
// result of GetTime. A timer that counts from it does not end early when a lagging log time is corrected.
func (c *Clock) GetLatestTime(entryTime int64) int64 {
	now := c.loop.Now()
	var buffer [platform.GroupSize]int64
	readings := c.readClocks(now, c.loop.WallTime().UnixMicro(), buffer[:0])
	latestTime := c.getConfirmedTime(now)
	// A confirmed time behind the log shows that the monotonic clock has stopped, as on a suspended machine.
	isConfirmed := latestTime >= entryTime-slowMargin.Microseconds()
	if len(readings) >= platform.Majority {
		// One of the three lowest clocks is correct, so the third is not behind the true time.
		upperBound := readings[platform.Majority-1]
		if isConfirmed {
			latestTime = min(latestTime, upperBound)
		} else {
			latestTime = upperBound
		}
	}
	if latestTime-entryTime <= tolerance.Microseconds() {
		return 0
	}
	return latestTime
}

// updateConfirmedTime records the present time if the third lowest and the third highest clock, which enclose the
// true time, agree. Otherwise a process that has no confirmed time takes peerTime, the confirmed time of a peer.
func (c *Clock) updateConfirmedTime(now time.Duration, peerTime int64) {
	var buffer [platform.GroupSize]int64
	readings := c.readClocks(now, c.loop.WallTime().UnixMicro(), buffer[:0])
	if count := len(readings); count >= platform.Majority &&
		readings[platform.Majority-1]-readings[count-platform.Majority] <= tolerance.Microseconds() {
		c.confirmed = sample{readings[platform.Majority-1], now}
	} else if c.confirmed.time == 0 {
		c.confirmed = sample{peerTime, now}
	}
}

// getConfirmedTime returns the confirmed time plus the most that can have elapsed since, or zero if there is none.
func (c *Clock) getConfirmedTime(now time.Duration) int64 {
	if c.confirmed.time == 0 {
		return 0
	}
	elapsed := (now - c.confirmed.localTime).Microseconds()
	return c.confirmed.time + elapsed + elapsed/driftDivisor
}

// GetMinimumElapsedTime returns the true time in microseconds that has at least passed during a monotonic interval.
func GetMinimumElapsedTime(interval time.Duration) int64 {
	return (interval - interval/driftDivisor).Microseconds()
}

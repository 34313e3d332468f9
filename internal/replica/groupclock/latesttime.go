package groupclock

import (
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// minMargin is the lag below which timers get no margin. It is less than tolerance, because the clock of a later
	// leader can be ahead, which adds to the error.
	minMargin = 300 * time.Millisecond
	// maxDelayCorrection is the most that a margin adds for the unknown delay of a sample. It is about half of
	// maxSampleDelay, so timers count from about a tolerance around the true time.
	maxDelayCorrection = 440 * time.Millisecond
)

// GetLatestTime returns about the latest that the true time can be, or zero if that is within minMargin of entryTime,
// the result of GetTime. A timer that counts from it does not end early when a lagging log time is corrected.
func (c *Clock) GetLatestTime(entryTime int64) int64 {
	now := c.loop.Now()
	if c.getUpperBound(now, entryTime, maxSampleDelay)-entryTime <= minMargin.Microseconds() {
		return 0
	}
	return c.getUpperBound(now, entryTime, maxDelayCorrection)
}

// getUpperBound returns the latest that the true time can be if no sample was delayed by more than assumedDelay.
func (c *Clock) getUpperBound(now time.Duration, entryTime int64, assumedDelay time.Duration) int64 {
	var buffer [platform.GroupSize]int64
	readings := c.readClocks(now, c.loop.WallTime().UnixMicro(), assumedDelay, buffer[:0])
	confirmedTime := c.getConfirmedTime(now)
	if len(readings) < platform.Majority {
		return confirmedTime
	}
	// One of the three lowest clocks is correct, so the third is not behind the true time.
	upperBound := readings[platform.Majority-1]
	// A confirmed time behind the log shows that the monotonic clock has stopped, as on a suspended machine.
	if confirmedTime < entryTime-slowMargin.Microseconds() {
		return upperBound
	}
	return min(confirmedTime, upperBound)
}

// updateConfirmedTime records the present time if the third lowest and the third highest clock, which enclose the
// true time, agree whatever the delays of their samples were. Otherwise a process that has no confirmed time takes
// peerTime, the confirmed time of a peer, which is at most maxDelay old.
func (c *Clock) updateConfirmedTime(now time.Duration, peerTime int64, maxDelay time.Duration) {
	var earliestBuffer, latestBuffer [platform.GroupSize]int64
	ownTime := c.loop.WallTime().UnixMicro()
	earliest := c.readClocks(now, ownTime, 0, earliestBuffer[:0])
	latest := c.readClocks(now, ownTime, maxSampleDelay, latestBuffer[:0])
	if count := len(earliest); count >= platform.Majority &&
		latest[platform.Majority-1]-earliest[count-platform.Majority] <= tolerance.Microseconds() {
		c.confirmed = sample{earliest[platform.Majority-1], now}
		c.lowerBound = sample{earliest[count-platform.Majority], now}
	} else if c.confirmed.time == 0 && peerTime != 0 && maxDelay <= maxDelayCorrection {
		c.confirmed = sample{peerTime + maxDelay.Microseconds(), now}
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

package registry

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// clockTolerance is the difference from the group's time up to which this node's clock is used, which has no message
// delay in it.
const clockTolerance = time.Second

// medianClock follows the median of the group's clocks, so that two wrong ones decide no expiry. Unlike the replica's
// group clock it needs no log, because a node also checks tokens while it runs no replica.
type medianClock struct {
	mutex sync.Mutex
	// samples keeps the last one of a node that is down.
	samples [platform.GroupSize]*clockSample
	// median is nil until a majority is sampled.
	median atomic.Pointer[clockSample]
}

// clockSample is immutable. Only the monotonic reading of receiveTime is used.
type clockSample struct{ wallTime, receiveTime time.Time }

func (s *clockSample) extrapolateTime(now time.Time) time.Time {
	return s.wallTime.Add(now.Sub(s.receiveTime))
}

// addSample returns the latest time that a majority of the clocks has reached, or zero. Both are in microseconds.
func (c *medianClock) addSample(slot int, timeMicros int64) (reachedMicros int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.samples[slot] = &clockSample{time.UnixMicro(timeMicros), now}
	var readings []time.Time
	for _, sample := range c.samples {
		if sample != nil {
			readings = append(readings, sample.extrapolateTime(now))
		}
	}
	if len(readings) < platform.Majority {
		return 0
	}
	slices.SortFunc(readings, time.Time.Compare)
	c.median.Store(&clockSample{readings[(len(readings)-1)/2], now})
	return readings[len(readings)-platform.Majority].UnixMicro()
}

// GetTime returns the time by which credentials expire. It is this node's own until a majority has reported theirs.
func (r *Registry) GetTime() time.Time {
	now := time.Now()
	if median := r.clock.median.Load(); median != nil {
		if groupTime := median.extrapolateTime(now); groupTime.Sub(now).Abs() > clockTolerance {
			return groupTime
		}
	}
	return now
}

// HasMajorityReached reports whether a majority of the group's clocks is known to have passed moment.
func (r *Registry) HasMajorityReached(moment time.Time) bool {
	return r.reachedMicros.Load() > max(0, moment.UnixMicro())
}

// IsTimeKnown reports whether a majority of the group has reported its clocks.
func (r *Registry) IsTimeKnown() bool { return r.reachedMicros.Load() != 0 }

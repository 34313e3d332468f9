package consensus

import (
	"slices"
	"time"
)

const (
	// wakeSampleCount ticks span one second.
	wakeSampleCount = 20
	// ignoredWakeCount keeps a single pause from making a machine count as slow.
	ignoredWakeCount = 1
)

// wakeMeter measures how late the ticks of the log stage are. Each hand-off between threads waits as long, whatever
// withholds the processor. The stage's own callbacks are short, except while it sends a snapshot.
type wakeMeter struct {
	// samples has the latest first.
	samples   [wakeSampleCount]time.Duration
	tickCount int
	dueTime   time.Duration
}

// recordTick takes the time of a tick, and the delay of the next one.
func (m *wakeMeter) recordTick(now, interval time.Duration) {
	copy(m.samples[1:], m.samples[:])
	m.samples[0], m.dueTime = max(0, now-m.dueTime), now+interval
	m.tickCount++
}

// getDelay implements Client.GetWakeDelay.
func (m *wakeMeter) getDelay() time.Duration {
	if m.tickCount <= wakeSampleCount {
		return 0
	}
	sorted, sum := m.samples, time.Duration(0)
	slices.Sort(sorted[:])
	for _, sample := range sorted[:wakeSampleCount-ignoredWakeCount] {
		sum += sample
	}
	return max(1, sum/(wakeSampleCount-ignoredWakeCount))
}

package scheduler

import "time"

// journal/one-scheduler.md explains these values.
const (
	// minWindow keeps batches large on saturated cores, where a smaller window would lower the rate, and so itself.
	minWindow = 4096
	// An item is active for up to two log rounds, and may spend targetQueueDelay in queues. The third round lets the window grow.
	roundsPerItem    = 3
	targetQueueDelay = 10 * time.Millisecond
	// minSamplePeriod is the shortest time over which the rate of commands is measured.
	minSamplePeriod = 100 * time.Millisecond
	// The least of a delay is taken over one to two delayPeriods.
	delayPeriod = 10 * time.Second
)

// MinimumDelay estimates a delay without load, as the least of its recent samples. The zero value has no sample.
type MinimumDelay struct {
	// minima has the least sample since startTime, and that of the period before.
	minima    [2]time.Duration
	startTime time.Duration
	hasSample bool
}

// AddSample returns the new estimate.
func (m *MinimumDelay) AddSample(now, delay time.Duration) time.Duration {
	if !m.hasSample {
		*m = MinimumDelay{[2]time.Duration{delay, delay}, now, true}
	} else if now-m.startTime >= delayPeriod {
		m.minima, m.startTime = [2]time.Duration{delay, m.minima[0]}, now
	}
	m.minima[0] = min(m.minima[0], delay)
	return min(m.minima[0], m.minima[1])
}

// window is the number of active items that the group needs to sustain its rate, by Little's law.
type window struct {
	size, maxSize int
	// roundTime is the duration of a log round without load.
	roundTime   time.Duration
	commitDelay MinimumDelay
	// itemCount items have ended since sampleTime.
	itemCount  int
	sampleTime time.Duration
}

func newWindow(now time.Duration, maxSize int) window {
	return window{size: min(minWindow, maxSize), maxSize: maxSize, sampleTime: now}
}

// GetWindow returns the limit of active items.
func (s *Scheduler) GetWindow() int { return s.window.size }

// RecordEntry adapts the window to an entry that has ended itemCount items, commitDelay after its proposal. roundTrip is
// that of the farthest replica whose attestations are awaited.
func (s *Scheduler) RecordEntry(now time.Duration, itemCount int, commitDelay, roundTrip time.Duration) {
	w := &s.window
	w.roundTime = max(roundTrip, w.commitDelay.AddSample(now, commitDelay))
	w.itemCount += itemCount
	activeTime := roundsPerItem*w.roundTime + targetQueueDelay
	if elapsed := now - w.sampleTime; elapsed >= max(minSamplePeriod, activeTime) {
		needed := int(time.Duration(w.itemCount) * activeTime / elapsed)
		w.size = min(w.maxSize, max(minWindow, needed, w.size*7/8))
		s.loadLimiter.endSample(w.itemCount, elapsed, activeTime)
		w.itemCount, w.sampleTime = 0, now
	}
}

package consensus

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A write of at least minStallDuration is a stall, and counts for stallMemory. That is twice the default
	// DiskStallTimeout, so no single stall fills half of it.
	minStallDuration = 50 * time.Millisecond
	stallMemory      = 4 * time.Second
)

// writeMeter summarizes the durations of the log's writes. A disk that stalls repeatedly completes many fast writes
// between its stalls, so those are weighted by time.
type writeMeter struct {
	// durations holds those of the last writes, the latest first, and zeros until there have been that many.
	durations [8]time.Duration
	// stalls is ordered by descending duration.
	stalls []writeStall
}

type writeStall struct{ endTime, duration time.Duration }

func (m *writeMeter) recordWrite(now, duration time.Duration) {
	copy(m.durations[1:], m.durations[:])
	m.durations[0] = duration
	m.stalls = slices.DeleteFunc(m.stalls, func(stall writeStall) bool { return now-stall.endTime >= stallMemory })
	if duration >= minStallDuration {
		m.stalls = append(m.stalls, writeStall{now, duration})
		slices.SortStableFunc(m.stalls, func(a, b writeStall) int { return cmp.Compare(b.duration, a.duration) })
	}
}

// getDurations implements Client.GetWriteDurations.
func (m *writeMeter) getDurations(now time.Duration) (shortest, latest time.Duration) {
	shortest, latest = slices.Min(m.durations[:]), slices.Max(m.durations[:4])
	var stalledDuration time.Duration
	for _, stall := range m.stalls {
		stalledDuration += max(0, min(stall.duration, stall.endTime-(now-stallMemory)))
		if stalledDuration > stallMemory/2 {
			shortest = max(shortest, stall.duration)
		}
		// On a disk that stalls half of the time, the next stall has ended by then.
		if now-stall.endTime < 2*stall.duration {
			latest = max(latest, stall.duration)
		}
	}
	return shortest, latest
}

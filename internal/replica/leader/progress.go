package leader

import (
	"fmt"
	"time"
)

// stallTimeout is how long a queue may finish none of its items before that is reported. It exceeds the longest step.
const stallTimeout = 10 * time.Second

// progressMonitor detects that a queue has items and finishes none, whatever the cause.
type progressMonitor struct {
	// description follows the number of items in a report.
	description string
	// getCounts returns the number of waiting items, and a counter of the finished ones.
	getCounts         func() (waitingCount int, finishedCount uint64)
	lastFinishedCount uint64
	// stallDuration counts ticks instead of elapsed time, so a pause of this process adds nothing.
	stallDuration time.Duration
}

func (s *scheduler) newProgressMonitors() []*progressMonitor {
	gate := s.fetches.getGate()
	return []*progressMonitor{
		{description: "tasks wait for a worker", getCounts: func() (int, uint64) {
			taskCount, _ := s.tasks.GetBacklog()
			return taskCount + s.tasks.GetHeldCount(), s.tasks.GetFinishedCount()
		}},
		{description: "transactions wait for a verdict", getCounts: func() (int, uint64) {
			return s.collector.GetUndecidedCount(), s.collector.GetDecisionCount()
		}},
		{description: "fetches wait for the replay of their request", getCounts: func() (int, uint64) {
			return gate.GetHeldCount(), gate.GetReleasedCount()
		}},
		{description: "fetches wait for the leader's lease, which no majority renews in time", getCounts: func() (int, uint64) {
			if s.fetches.jobs.Len() == 0 || s.fetches.lease.IsValid() {
				return 0, 0
			}
			return s.fetches.jobs.Len(), 0
		}},
	}
}

func (m *progressMonitor) handleTick() {
	m.stallDuration += tickInterval
	if waitingCount, finishedCount := m.getCounts(); waitingCount == 0 || finishedCount != m.lastFinishedCount {
		m.stallDuration, m.lastFinishedCount = 0, finishedCount
	}
}

// checkProgress returns an error while the queue is stalled.
func (m *progressMonitor) checkProgress() error {
	if m.stallDuration < stallTimeout {
		return nil
	}
	waitingCount, _ := m.getCounts()
	return fmt.Errorf("%d %s, and none has finished for %v",
		waitingCount, m.description, m.stallDuration.Round(time.Second))
}

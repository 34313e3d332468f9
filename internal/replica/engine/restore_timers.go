package engine

import (
	"math"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// heldProbeKeyBase is added to the due time of a deadlock probe that is scheduled while a restore holds the timers.
// Such probes must fire, so their keys lie apart, between those of the ordinary and the monotonic timers.
const heldProbeKeyBase = monotonicKeyBase / 2

func (s *State) usesHeldProbeKeys() bool {
	return s.root.Restoration.GetHoldsTimers() && s.HasVersion4()
}

// getProbeKey returns DeadlockCheck.DueTime for a probe that is due at dueTime.
func (s *State) getProbeKey(dueTime int64) int64 {
	if s.usesHeldProbeKeys() {
		return heldProbeKeyBase + dueTime
	}
	return dueTime
}

// rescheduleProbes gives the probes of a backup their keys for the held timers.
func (s *State) rescheduleProbes() {
	timer, exists := s.timers.Seek(memory.Item{})
	for ; exists && timer.Key < heldProbeKeyBase; timer, exists = s.timers.Seek(getSuccessor(timer)) {
		if timerKind(timer.Rank>>32) == timerDeadlock {
			t := s.transactions.modifyRecord(timer.Value)
			s.cancelDeadlockProbe(t)
			s.scheduleDeadlockProbe(t, firstProbeInterval)
		}
	}
	s.flushRecords()
}

// seekHeldProbe returns the first timer with heldProbeKeyBase. dueTime is math.MaxInt64 if there is none.
func (s *State) seekHeldProbe() (timer memory.Item, dueTime int64) {
	if s.root.Restoration != nil && !s.root.Restoration.IsPaused {
		if timer, exists := s.timers.Seek(memory.Item{Key: heldProbeKeyBase}); exists && timer.Key < monotonicKeyBase {
			return timer, int64(timer.Key - heldProbeKeyBase)
		}
	}
	return memory.Item{}, math.MaxInt64
}

package engine

import (
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// heldProbeKeyBase is added to the due time of a deadlock probe that is scheduled while a restore holds the timers.
// Such probes must fire, so their keys lie apart, between those of the ordinary and the monotonic timers.
const heldProbeKeyBase = monotonicKeyBase / 2

func (s *State) usesHeldProbeKeys() bool {
	return s.root.Restoration.GetHoldsTimers()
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

// resumptionGracePeriod is how long after a restore's last resumption its transactions can still receive the messages
// whose TTL has passed since the backup. Their sleeps and timeouts end only at that resumption, together with the TTLs.
const resumptionGracePeriod = time.Minute

// isInGracePeriod is false below format version 4, which has no ResumptionTime.
func (s *State) isInGracePeriod() bool {
	resumptionTime := s.root.Restoration.GetResumptionTime()
	return resumptionTime != 0 && s.root.Time < resumptionTime+resumptionGracePeriod.Microseconds()
}

// isKeptForGracePeriod reports whether an expired message stays available to the waits for which isBackdatedWait holds.
func (s *State) isKeptForGracePeriod(m *storedMessage) bool {
	return s.isInGracePeriod() && m.ExpiryTime > s.root.Restoration.BackupTime
}

// isBackdatedWait reports whether a new request of t is compared with TTLs as if it had begun at the backup.
func (s *State) isBackdatedWait(t *Transaction, requested *request) bool {
	return requested.kind == operationSelect && s.isInGracePeriod() &&
		(s.precedesResumption(t.Number) || t.MayHaveRunInSource)
}

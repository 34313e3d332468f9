package checker

import (
	"math"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// logTime is the time of an entry, and the sum of the elapsed times up to it.
type logTime struct{ wall, monotonic int64 }

// timerStart is the moment from which a deadline, timeout or TTL counts.
type timerStart struct {
	// logTime includes the entry's margin.
	logTime int64
	// trueTime is the time of the proposal, and monotonicTime that of the log, if the entry has a margin. Otherwise
	// both are math.MaxInt64.
	trueTime, monotonicTime int64
}

func (c *Checker) newTimerStart(entry *enginepb.Entry, now logTime) timerStart {
	if entry.LatestTime > now.wall {
		return timerStart{entry.LatestTime, c.proposalTime, now.monotonic}
	}
	return timerStart{now.wall, math.MaxInt64, math.MaxInt64}
}

// mergeWith returns the earlier start of an operation that two entries issue, of which one is void.
func (s timerStart) mergeWith(other timerStart) timerStart {
	return timerStart{min(s.logTime, other.logTime), min(s.trueTime, other.trueTime), min(s.monotonicTime, other.monotonicTime)}
}

// hasElapsed reports whether a timer may end in an entry with the log time now. A timer with a margin may end before
// its log time, but only once its whole duration has truly passed.
func (c *Checker) hasElapsed(start timerStart, duration, now int64) bool {
	return now-start.logTime >= duration || c.proposalTime-start.trueTime >= duration
}

// getOverdueTime returns for how long a timer has been due at now, which is negative before that. A margin does not
// postpone a timer beyond its duration in monotonic time.
func (s timerStart) getOverdueTime(duration int64, now logTime) int64 {
	return max(now.wall-s.logTime, now.monotonic-s.monotonicTime) - duration
}

// addMonotonicOffset converts s to the monotonic time of another group.
func (s *timerStart) addMonotonicOffset(offset int64) {
	if s.monotonicTime != math.MaxInt64 {
		s.monotonicTime += offset
	}
}

package checker

import (
	"math"

	"github.com/gendry-freight/reprise/internal/pb/enginepb"
)

// timerStart is the moment from which a deadline or timeout counts.
type timerStart struct {
	// logTime includes the entry's margin.
	logTime int64
	// trueTime is the time of the proposal if the entry has a margin, and math.MaxInt64 otherwise.
	trueTime int64
}

func (c *Checker) newTimerStart(entry *enginepb.Entry, now int64) timerStart {
	if entry.LatestTime > now {
		return timerStart{entry.LatestTime, c.proposalTime}
	}
	return timerStart{now, math.MaxInt64}
}

// merge returns the earlier start of an operation that two entries issue, of which one is void.
func (s timerStart) merge(other timerStart) timerStart {
	return timerStart{min(s.logTime, other.logTime), min(s.trueTime, other.trueTime)}
}

// hasElapsed reports whether a timer may end in an entry with the log time now. A timer with a margin may end before
// its log time, but only once its whole duration has truly passed.
func (c *Checker) hasElapsed(start timerStart, duration, now int64) bool {
	return now-start.logTime >= duration || c.proposalTime-start.trueTime >= duration
}

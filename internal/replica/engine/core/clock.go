package core

import (
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// Deadlines, timeouts, sleeps, TTLs, message times and deduplication windows use the timer clock. It equals the log time,
// except after a restore: it then shows the group's time in the backup until the resumption, and runs at catchUpRate until it has
// reached the log time. So restored timers keep their order and at least half of their remaining time, no timer is
// early, and those that are set after the resumption are exact.
//
// The groups of a cut can have different times. The common clock starts at the earliest, and a group that is ahead of it runs
// leadDivisor times slower until it has been reached. So the timers of different groups keep their order too. That group's clock
// still advances, so it can express its new timers, to a millisecond.

const (
	catchUpRate = 2
	leadDivisor = catchUpRate * 1000
	// ResumptionDelay lets the decision of group 0 reach the other groups before the clock starts, so that it starts in all at once.
	ResumptionDelay = time.Second
)

// GetTimerTime returns the present time of the timer clock.
func (s *Shared) GetTimerTime() int64 { return s.ConvertLogTime(s.Root.Time) }

// GetTimerLag returns how far the timer clock is behind the log time.
func (s *Shared) GetTimerLag() int64 { return s.Root.Time - s.GetTimerTime() }

// ConvertLogTime returns what the timer clock shows at logTime.
func (s *Shared) ConvertLogTime(logTime int64) int64 {
	return min(logTime, s.convertCommonTime(s.getCommonTime(logTime), 0))
}

// getCommonTime returns what the common clock shows at logTime.
func (s *Shared) getCommonTime(logTime int64) int64 {
	restoration := s.Root.Restoration
	if restoration == nil {
		return logTime
	}
	var runningTime int64
	if restoration.ResumptionTime != 0 {
		runningTime = max(0, logTime-restoration.ResumptionTime)
	}
	return min(logTime, restoration.BackupTime-restoration.TimerLead+catchUpRate*runningTime)
}

// GetTimerLead returns how far the timer clock is ahead of what the common clock has shown at earlierLogTime.
func (s *Shared) GetTimerLead(earlierLogTime int64) int64 {
	return max(0, s.GetTimerTime()-s.getCommonTime(earlierLogTime))
}

// convertCommonTime returns a time of the timer clock. rounding is zero, or leadDivisor-1 for a due time.
func (s *Shared) convertCommonTime(commonTime, rounding int64) int64 {
	restoration := s.Root.Restoration
	if restoration.GetTimerLead() == 0 {
		return commonTime
	}
	return max(commonTime, restoration.BackupTime+(commonTime-restoration.BackupTime+restoration.TimerLead+rounding)/leadDivisor)
}

// convertTimerTime returns the first time of the common clock at which the timer clock has reached timerTime.
func (s *Shared) convertTimerTime(timerTime int64) int64 {
	lead, offset := s.Root.Restoration.GetTimerLead(), timerTime-s.Root.Restoration.GetBackupTime()
	if lead == 0 || offset >= lead {
		return timerTime
	}
	return min(timerTime, timerTime-lead+(leadDivisor-1)*max(0, offset))
}

// GetTimerDistance returns the time from now to timerTime on the common clock, whose rate does not depend on the group.
func (s *Shared) GetTimerDistance(timerTime int64) int64 {
	return s.convertTimerTime(timerTime) - s.getCommonTime(s.Root.Time)
}

// AddTimerDistance reverses GetTimerDistance.
func (s *Shared) AddTimerDistance(distance int64) int64 {
	return s.convertCommonTime(s.getCommonTime(s.Root.Time)+distance, leadDivisor-1)
}

// GetDueTime returns the time of the timer clock at which a timer for duration is due.
func (s *Shared) GetDueTime(duration int64) int64 {
	return s.convertCommonTime(min(s.Root.Time+duration, s.getCommonTime(s.Root.Time)+catchUpRate*duration), leadDivisor-1)
}

// GetRemainingDuration returns the least duration for which GetDueTime is not before DueTime. It is not positive if
// DueTime has passed.
func (s *Shared) GetRemainingDuration(dueTime int64) int64 {
	distance := dueTime - s.GetTimerTime()
	if distance > 0 {
		distance = max(1, s.GetTimerDistance(dueTime-1)+1)
	}
	return max(dueTime-s.Root.Time, getCatchUpDuration(distance))
}

// GetLogTime returns the first log time at which the timer clock has reached timerTime. It returns math.MaxInt64 if that
// requires a resumption.
func (s *Shared) GetLogTime(timerTime int64) int64 {
	restoration := s.Root.Restoration
	switch {
	case restoration == nil || timerTime <= restoration.BackupTime:
		return timerTime
	case restoration.ResumptionTime == 0:
		return math.MaxInt64
	}
	return max(timerTime, restoration.ResumptionTime+getCatchUpDuration(s.convertTimerTime(timerTime)-restoration.BackupTime+restoration.TimerLead))
}

// getCatchUpDuration returns the log time in which a lagging timer clock advances by timerDuration.
func getCatchUpDuration(timerDuration int64) int64 {
	return (timerDuration + catchUpRate - 1) / catchUpRate
}

// AreTimersStopped reports whether the group was restored from a backup and has not reached its resumption.
func (s *Shared) AreTimersStopped() bool {
	restoration := s.Root.Restoration
	return restoration != nil && (restoration.ResumptionTime == 0 || s.Root.Time < restoration.ResumptionTime)
}

// GetDeduplicationTimeLimit returns the latest time by which message IDs and results may be expired.
func (s *Shared) GetDeduplicationTimeLimit() int64 {
	if timerTime := s.GetTimerTime(); timerTime < s.Root.Time || s.AreTimersStopped() {
		return timerTime
	}
	return math.MaxInt64
}

// DueTime is when an ordinary timer and its monotonic timer are due. MonotonicTime is zero if time has no margin.
type DueTime struct{ Time, MonotonicTime int64 }

// NewDueTime returns the end of a duration that begins now. The duration may be negative.
func (s *Shared) NewDueTime(duration int64) DueTime {
	if duration <= 0 {
		return DueTime{Time: max(1, s.GetTimerTime()+duration)}
	}
	// The SDK refuses a longer duration. From any other worker, it could overflow the key of a timer.
	duration = min(duration, limits.MaxDuration.Microseconds())
	due := DueTime{Time: s.GetDueTime(duration + s.timerMargin)}
	if s.timerMargin > 0 {
		due.MonotonicTime = s.Root.MonotonicTime + duration
	}
	return due
}

// GetDelay returns the duration until due, if the log time does not jump. It is not positive if due has passed.
func (s *Shared) GetDelay(due DueTime) int64 {
	delay := due.Time - s.GetTimerTime()
	if delay > 0 {
		delay = s.GetRemainingDuration(due.Time)
	}
	if due.MonotonicTime != 0 {
		return min(delay, due.MonotonicTime-s.Root.MonotonicTime)
	}
	return delay
}

// GetTimeout returns the zero DueTime if pending has no timeout.
func GetTimeout(pending *enginepb.PendingOperation) DueTime {
	return DueTime{pending.TimeoutTime, pending.MonotonicTimeoutTime}
}

// GetDuration returns microseconds, or fallback in microseconds if it is not positive.
func GetDuration(microseconds int64, fallback time.Duration) int64 {
	if microseconds > 0 {
		return microseconds
	}
	return fallback.Microseconds()
}

// UnconvertedCutoff marks a timeout that is still the log time of an Until, because its time on the timer clock depends on
// the resumption of a restore. A marked time follows all others, so it is not due and no message is too late for it.
const UnconvertedCutoff = 1 << 57

// ConvertCutoff returns the time of this group's timer clock for the log time of an Until. A cutoff after the backup of a
// restore follows the messages that clients have repeated while the clock was stopped.
func (s *Shared) ConvertCutoff(cutoff int64) int64 {
	restoration, cutoff := s.Root.Restoration, min(cutoff, UnconvertedCutoff-1)
	switch {
	case restoration == nil || cutoff <= restoration.BackupTime:
		return cutoff
	case restoration.ResumptionTime == 0:
		return UnconvertedCutoff | cutoff
	}
	return max(restoration.BackupTime+1, s.convertCommonTime(s.getCommonTime(cutoff), leadDivisor-1))
}

// RemoveCutoffMark returns the log time of a cutoff that awaits the resumption of a restore, and any other timeoutTime unchanged.
func RemoveCutoffMark(timeoutTime int64) int64 { return timeoutTime &^ UnconvertedCutoff }

// ConvertMarkedCutoff returns a timeoutTime without the mark UnconvertedCutoff unchanged.
func (s *Shared) ConvertMarkedCutoff(timeoutTime int64) int64 {
	if timeoutTime < UnconvertedCutoff {
		return timeoutTime
	}
	return s.ConvertCutoff(timeoutTime &^ UnconvertedCutoff)
}

// AdvanceTime takes over the times of entry. During an upgrade only the hybrid logical clock advances.
func (s *Shared) AdvanceTime(entry *enginepb.Entry) {
	s.timerMargin = 0
	if !s.IsQuiesced() {
		s.Root.Time = max(s.Root.Time, entry.Time)
		s.timerMargin = max(0, entry.LatestTime-s.Root.Time)
		if !s.AreTimersStopped() {
			s.Root.MonotonicTime += entry.ElapsedTime
		}
	}
	s.Root.Clock = max(s.Root.Clock, s.Root.Time, entry.MinimumClock)
}

// GetLatestTimerTime returns what the timer clock would show if the log time lagged by the whole margin of the entry.
func (s *Shared) GetLatestTimerTime() int64 { return s.GetTimerTime() + s.timerMargin }

// MaxClockDifference exceeds the difference between the log times of two groups while at most two clocks of each are wrong.
const MaxClockDifference = 1200 * time.Millisecond

// GetIssueTime returns the latest log time that the present entry can have. It follows everything that this group has learned
// from another one, however their clocks differ.
func (s *Shared) GetIssueTime() int64 { return max(s.Root.Time+s.timerMargin, s.Root.Clock) }

// ConvertIssueTime returns the start of an arriving wait on the timer clock. It never precedes the time at which another group
// has got issueTime from GetIssueTime. Zero, or a time from before the resumption of a restore, gives the present time.
func (s *Shared) ConvertIssueTime(issueTime int64) int64 {
	if issueTime <= s.Root.Restoration.GetResumptionTime() || s.AreTimersStopped() {
		return s.GetTimerTime()
	}
	return s.ConvertLogTime(min(s.Root.Time, issueTime+MaxClockDifference.Microseconds()))
}

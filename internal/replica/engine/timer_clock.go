package engine

import (
	"math"
	"time"
)

// Deadlines, timeouts, sleeps, TTLs, message times and deduplication windows use the timer clock. It equals the log time,
// except after a restore: it then shows the time of the backup until the resumption, and runs at catchUpRate until it has
// reached the log time. So restored timers keep their order and at least half of their remaining time, no timer is
// early, and those that are set after the resumption are exact.

const (
	catchUpRate = 2
	// resumptionDelay lets the decision of group 0 reach the other groups before the clock starts, so that it is equal in all.
	resumptionDelay = time.Second
)

// getTimerTime returns the present time of the timer clock.
func (s *State) getTimerTime() int64 { return s.convertLogTime(s.root.Time) }

// GetTimerLag returns how far the timer clock is behind the log time.
func (s *State) GetTimerLag() int64 { return s.root.Time - s.getTimerTime() }

// convertLogTime returns what the timer clock shows at logTime.
func (s *State) convertLogTime(logTime int64) int64 {
	restoration := s.root.Restoration
	if restoration == nil {
		return logTime
	}
	var runningTime int64
	if restoration.ResumptionTime != 0 {
		runningTime = max(0, logTime-restoration.ResumptionTime)
	}
	return min(logTime, restoration.BackupTime+catchUpRate*runningTime)
}

// getDueTime returns the time of the timer clock at which a timer for duration is due.
func (s *State) getDueTime(duration int64) int64 {
	return min(s.root.Time+duration, s.getTimerTime()+catchUpRate*duration)
}

// getRemainingDuration returns the least duration for which getDueTime is not before dueTime. It is not positive if
// dueTime has passed.
func (s *State) getRemainingDuration(dueTime int64) int64 {
	return max(dueTime-s.root.Time, getCatchUpDuration(dueTime-s.getTimerTime()))
}

// getLogTime returns the first log time at which the timer clock has reached timerTime. It returns math.MaxInt64 if that
// requires a resumption.
func (s *State) getLogTime(timerTime int64) int64 {
	restoration := s.root.Restoration
	switch {
	case restoration == nil || timerTime <= restoration.BackupTime:
		return timerTime
	case restoration.ResumptionTime == 0:
		return math.MaxInt64
	}
	return max(timerTime, restoration.ResumptionTime+getCatchUpDuration(timerTime-restoration.BackupTime))
}

// getCatchUpDuration returns the log time in which a lagging timer clock advances by timerDuration.
func getCatchUpDuration(timerDuration int64) int64 {
	return (timerDuration + catchUpRate - 1) / catchUpRate
}

// AreTimersStopped reports whether the group was restored from a backup and has not reached its resumption.
func (s *State) AreTimersStopped() bool {
	restoration := s.root.Restoration
	return restoration != nil && (restoration.ResumptionTime == 0 || s.root.Time < restoration.ResumptionTime)
}

// GetDeduplicationTimeLimit returns the latest time by which message IDs and results may be expired.
func (s *State) GetDeduplicationTimeLimit() int64 {
	if timerTime := s.getTimerTime(); timerTime < s.root.Time || s.AreTimersStopped() {
		return timerTime
	}
	return math.MaxInt64
}

// resumeAllGroups is the one decision that starts the timers. It travels through the outbox, so that an interrupted
// command cannot divide the groups.
func (s *State) resumeAllGroups() {
	restoration := s.root.Restoration
	if s.group != 0 || restoration.ResumptionTime != 0 {
		return
	}
	s.setResumptionTime(s.root.Time + resumptionDelay.Microseconds())
	message := s.newGroupMessage(kindResume, 0)
	message.timestamp, message.operationID = restoration.ResumptionTime, uint32(len(restoration.Predecessors))
	for group := 1; group < s.groupCount; group++ {
		s.sendMessage(group, message)
	}
}

// handleResume ignores the message of an earlier restore, which was in its sender's outbox at the backup. If the message
// is late, the clock starts now: a jump would fire the timers that were set meanwhile too early.
func (s *State) handleResume(message *groupMessage) {
	if restoration := s.root.Restoration; restoration != nil && int(message.operationID) == len(restoration.Predecessors) {
		s.setResumptionTime(max(message.timestamp, s.root.Time))
	}
}

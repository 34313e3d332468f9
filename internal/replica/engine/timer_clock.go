package engine

import "math"

// Deadlines, timeouts, sleeps, TTLs, message times and deduplication windows use the timer clock. It equals the log time,
// except after a restore: it then shows the time of the backup until the resumption, and runs at catchUpRate until it has
// reached the log time. So restored timers keep their order and at least half of their remaining time, no timer is
// early, and those that are set after the resumption are exact.

const catchUpRate = 2

// getTimerTime returns the present time of the timer clock.
func (s *State) getTimerTime() int64 {
	restoration := s.root.Restoration
	if restoration == nil {
		return s.root.Time
	}
	var runningTime int64
	if !s.AreTimersStopped() {
		runningTime = s.root.Time - restoration.ResumptionTime
	}
	return min(s.root.Time, restoration.BackupTime+catchUpRate*runningTime)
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

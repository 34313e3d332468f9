package engine

import "github.com/gendry-freight/reprise/internal/replica/memory"

// unconvertedCutoff marks a timeout that is still the log time of an Until, because its time on the timer clock depends on
// the resumption of a restore. A marked time follows all others, so it is not due and no message is too late for it.
const unconvertedCutoff = 1 << (timerQueueShift - 1)

// convertCutoff returns the time of this group's timer clock for the log time of an Until. A cutoff after the backup of a
// restore follows the messages that clients have repeated while the clock was stopped.
func (s *State) convertCutoff(cutoff int64) int64 {
	restoration, cutoff := s.root.Restoration, min(cutoff, unconvertedCutoff-1)
	switch {
	case restoration == nil || cutoff <= restoration.BackupTime:
		return cutoff
	case restoration.ResumptionTime == 0:
		return unconvertedCutoff | cutoff
	}
	return max(restoration.BackupTime+1, s.convertLogTime(cutoff))
}

// RemoveCutoffMark returns the log time of a cutoff that awaits the resumption of a restore, and any other timeoutTime unchanged.
func RemoveCutoffMark(timeoutTime int64) int64 { return timeoutTime &^ unconvertedCutoff }

// convertMarkedCutoff returns a timeoutTime without the mark unconvertedCutoff unchanged.
func (s *State) convertMarkedCutoff(timeoutTime int64) int64 {
	if timeoutTime < unconvertedCutoff {
		return timeoutTime
	}
	return s.convertCutoff(timeoutTime &^ unconvertedCutoff)
}

// setResumptionTime converts every marked cutoff, before any later message can be compared with it.
func (s *State) setResumptionTime(resumptionTime int64) {
	s.root.Restoration.ResumptionTime = resumptionTime
	for _, queue := range []timerQueue{queueTimeouts, queueSleeps} {
		pivot := memory.Item{Key: queue.getFirstKey() + unconvertedCutoff}
		for timer, exists := s.timers.Seek(pivot); exists && timer.Key < (queue+1).getFirstKey(); timer, exists = s.timers.Seek(pivot) {
			if getKind(timer) == timerWait {
				s.convertWaitCutoff(s.modifyParticipation(timer.Value).findHold(uint32(timer.Rank)))
			} else {
				s.transactions.modifyRecord(timer.Value).FindPending(uint32(timer.Rank)).TimeoutTime = s.convertMarkedCutoff(getTime(timer))
			}
			s.timers.Delete(timer)
			s.timers.Insert(newTimer(s.convertMarkedCutoff(getTime(timer)), getKind(timer), uint32(timer.Rank), timer.Value))
			s.releaseRecords()
		}
	}
}

func (s *State) convertWaitCutoff(h *hold) {
	h.timeoutTime = s.convertMarkedCutoff(h.timeoutTime)
	for i := range h.topicWaits {
		h.topicWaits[i].timeout.time = s.convertMarkedCutoff(h.topicWaits[i].timeout.time)
	}
}

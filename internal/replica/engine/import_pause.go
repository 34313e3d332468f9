package engine

import (
	"time"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// pauseMargin is the longest pause that a lock timeout outlasts. It equals the default timeout of 'cluster upgrade'.
const pauseMargin = 10 * time.Minute

// ExcludePauseFromLockTimeouts follows the Import of a state that an upgrade has sealed. No holder can release a lock during
// the pause, so each waiter keeps its remaining timeout as a monotonic timer, whose clock has stood still since the drain.
func (s *State) ExcludePauseFromLockTimeouts() {
	for waiter, exists := s.lockWaiters.Seek(memory.Item{}); exists; waiter, exists = s.lockWaiters.Seek(getSuccessor(waiter)) {
		s.beginEntry()
		p, h := s.findWaiter(waiter)
		if delay := s.getDelay(s.findDueTime(newTimer(h.timeoutTime, timerWait, h.id, p.getReference()))); delay > 0 {
			s.stopWaitTimers(p, h)
			h.timeoutTime, p.record.modified = h.timeoutTime+pauseMargin.Microseconds(), true
			s.startWaitTimers(p, h, s.root.MonotonicTime+delay)
		}
		s.finishCommand()
		s.endEntry()
	}
	s.flushRecords()
}

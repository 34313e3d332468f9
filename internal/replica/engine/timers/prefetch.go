package timers

import "github.com/gendry-freight/reprise/internal/replica/memory"

// prefetchDueTimers prepares for up to maxCount timers of queue from timer on. It affects no result.
func (s *State) prefetchDueTimers(queue timerQueue, timer Timer, maxCount int) {
	for exists := true; exists && maxCount > 0 && timer.key <= queue.getFirstKey()+uint64(s.GetTimerTime()); maxCount-- {
		s.addPrefetch(timer)
		timer.Subject++
		if queue == queueDeadlines {
			var event memory.Event
			event, exists = s.deadlines.Seek(memory.Event{Time: uint64(timer.GetTime()), Subject: timer.Subject})
			timer = New(int64(event.Time), Deadline, 0, event.Subject)
		} else {
			timer, exists = s.items.Seek(timer)
		}
	}
	s.PrefetchRecords()
}

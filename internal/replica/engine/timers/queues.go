package timers

import (
	"math"
	"time"
)

// timerQueue is a range of the keys of State.items. The timers of one queue fire in order, and the queues take turns, so
// that a burst in one does not delay the others. No rule may rest on the order of timers in different queues.
type timerQueue uint64

const (
	// queueDeadlines is stored in State.deadlines.
	queueDeadlines timerQueue = iota
	// queueTimeouts has all timers that can race within one transaction.
	queueTimeouts
	queueSleeps
	queueTTLs
	// The remaining queues follow the log time instead of the timer clock.
	queueRetries
	timerQueueCount
	// queueArchival follows Entry.archived_abort_count instead of a clock, and takes no turn.
	queueArchival = timerQueueCount
)

const (
	timerQueueShift = 58
	// timerQuantum is the number of timers in one turn.
	timerQuantum = 16
	// maxArchivalCount is the number of Archival timers that one entry fires.
	maxArchivalCount = 256
)

// Behind a backlog, the deadlines of the last recentDeadlineAge get 1/recentDeadlineDivisor of an entry's allowance.
const (
	recentDeadlineAge     = 400 * time.Millisecond
	recentDeadlineDivisor = 4
)

func (k Kind) getQueue() timerQueue {
	switch k {
	case Deadline:
		return queueDeadlines
	case Operation, Wait, WaitDeadline, TopicTimeout:
		return queueTimeouts
	case Sleep, SourceAbort:
		return queueSleeps
	case Message, HeldMessage, Retention:
		return queueTTLs
	case Archival:
		return queueArchival
	}
	return queueRetries
}

func (q timerQueue) getFirstKey() uint64 { return uint64(q) << timerQueueShift }

// findFirstTimer also returns the log time at which the timer is due, or math.MaxInt64 if queue is empty.
func (s *State) findFirstTimer(queue timerQueue) (timer Timer, logTime int64) {
	var exists bool
	if queue == queueDeadlines {
		timer, exists = s.seekDeadlineTimer(0)
	} else {
		timer, exists = s.items.Seek(Timer{key: queue.getFirstKey()})
	}
	switch {
	case !exists || timer.key >= (queue+1).getFirstKey():
		return timer, math.MaxInt64
	case queue < queueRetries:
		return timer, s.GetLogTime(timer.GetTime())
	}
	return timer, timer.GetTime()
}

// GetNextTimerTime returns the least Entry.Time with which the next entry fires a timer, or math.MaxInt64.
func (s *State) GetNextTimerTime() int64 {
	nextTime := int64(math.MaxInt64)
	for queue := range timerQueueCount {
		_, logTime := s.findFirstTimer(queue)
		nextTime = min(nextTime, logTime)
	}
	if nextTime > s.Root.Time && s.IsQuiesced() {
		return math.MaxInt64
	}
	return nextTime
}

// GetFirstTTLTime returns the time of the first timer that decides whether a message expires, or math.MaxInt64.
func (s *State) GetFirstTTLTime() int64 {
	if timer, logTime := s.findFirstTimer(queueTTLs); logTime != math.MaxInt64 {
		return timer.GetTime()
	}
	return math.MaxInt64
}

// GetFirstUnarchivedAbort returns the abort number and the subject of the first Archival timer. Without one, the former is math.MaxInt64.
func (s *State) GetFirstUnarchivedAbort() (abortNumber int64, subject uint64) {
	timer, abortNumber := s.findFirstTimer(queueArchival)
	return abortNumber, timer.Subject
}

// FireArchivalTimers fires the Archival timers up to archivedAbortCount, within the budget.
func (s *State) FireArchivalTimers(archivedAbortCount int64) {
	archivedAbortCount = min(archivedAbortCount, s.Root.AbortCount)
	if abortNumber, _ := s.GetFirstUnarchivedAbort(); abortNumber > archivedAbortCount {
		return
	}
	s.RenewWork()
	for firedCount := 0; firedCount < maxArchivalCount && s.HasWork(); firedCount++ {
		timer, abortNumber := s.findFirstTimer(queueArchival)
		if abortNumber > archivedAbortCount {
			return
		}
		s.Fire(timer)
	}
}

// FireTimers fires up to allowance due timers, within the budget. deferredDeadlines is that of the enginepb.Entry.
func (s *State) FireTimers(allowance int, deferredDeadlines []uint64) {
	s.RenewWork()
	s.deferred = deferredDeadlines
	defer func() { s.deferred = nil }()
	for ; allowance > 0 && s.HasWork() && s.GetMonotonicTimerDelay() <= 0; allowance-- {
		s.fireMonotonicTimer()
	}
	allowance -= s.fireRecentDeadlines(allowance / recentDeadlineDivisor)
	queue := timerQueue(s.Root.NextTimerQueue)
	s.Root.NextTimerQueue = 0
	for idleCount := timerQueue(0); idleCount < timerQueueCount; queue = (queue + 1) % timerQueueCount {
		if allowance == 0 || !s.HasWork() {
			s.Root.NextTimerQueue = uint32(queue)
			return
		}
		idleCount++
		if firedCount := s.fireQueue(queue, min(allowance, timerQuantum)); firedCount > 0 {
			allowance, idleCount = allowance-firedCount, 0
		}
	}
}

func (s *State) fireQueue(queue timerQueue, allowance int) (firedCount int) {
	for ; firedCount < allowance && s.HasWork(); firedCount++ {
		timer, logTime := s.findFirstTimer(queue)
		if logTime > s.Root.Time {
			break
		}
		if firedCount == 0 {
			s.prefetchDueTimers(queue, timer, allowance)
		}
		s.Fire(timer)
	}
	return firedCount
}

// fireRecentDeadlines lets up to allowance deadlines overtake a backlog of older timers, and returns their number.
func (s *State) fireRecentDeadlines(allowance int) (firedCount int) {
	minTime := max(0, s.GetTimerTime()-recentDeadlineAge.Microseconds())
	// Without older deadlines, the timers keep their order.
	if oldest, exists := s.seekDeadlineTimer(0); !exists || oldest.GetTime() >= minTime {
		return 0
	}
	for ; firedCount < allowance && s.UsedWork < s.WorkLimit/recentDeadlineDivisor && s.Loads.HasSearchBudget(); firedCount++ {
		timer, exists := s.seekDeadlineTimer(minTime)
		if !exists || timer.GetTime() > s.GetTimerTime() {
			break
		}
		if firedCount%timerQuantum == 0 {
			s.prefetchDueTimers(queueDeadlines, timer, timerQuantum)
		}
		s.Fire(timer)
	}
	return firedCount
}

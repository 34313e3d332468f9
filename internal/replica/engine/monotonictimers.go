package engine

import (
	"math"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A deadline, timeout or TTL that is set while the log time may lag has two timers, and ends with the first:
//
//   - The ordinary timer includes the entry's margin. It is exact if the log time lags by the whole margin.
//   - The monotonic timer runs on Root.monotonic_time, which no wall clock affects. It is exact while the group has a
//     leader.
//
// Neither is early. A monotonic timer is two items of State.timers behind all ordinary ones, and both have the
// ordinary timer's Rank plus monotonicRankFlag. These values are part of the snapshot format.
const (
	// The item {monotonicKeyBase + due time, Rank, subject} orders the timers.
	monotonicKeyBase = 2 << 61
	// The item {subjectKeyBase + subject, Rank, due time} finds a subject's timer.
	subjectKeyBase    = 3 << 61
	monotonicRankFlag = 1 << 63
)

// advanceMonotonicTime takes over the elapsed time and the margin of an entry, after Root.time has been set.
func (s *State) advanceMonotonicTime(entry *enginepb.Entry) {
	if !s.AreTimersStopped() {
		s.root.MonotonicTime += entry.ElapsedTime
	}
	s.timerMargin = max(0, entry.LatestTime-s.root.Time)
}

// dueTime is when an ordinary timer and its monotonic timer are due. monotonicTime is zero if time has no margin.
type dueTime struct{ time, monotonicTime int64 }

// newDueTime returns the end of a duration that begins now. The duration may be negative.
func (s *State) newDueTime(duration int64) dueTime {
	if duration <= 0 {
		return dueTime{time: max(1, s.getTimerTime()+duration)}
	}
	// The SDK refuses a longer duration. From any other worker, it could overflow the key of a timer.
	duration = min(duration, limits.MaxDuration.Microseconds())
	due := dueTime{time: s.getDueTime(duration + s.timerMargin)}
	if s.timerMargin > 0 {
		due.monotonicTime = s.root.MonotonicTime + duration
	}
	return due
}

// getDelay returns the duration until due, if the log time does not jump. It is not positive if due has passed.
func (s *State) getDelay(due dueTime) int64 {
	delay := min(due.time-s.getTimerTime(), s.getRemainingDuration(due.time))
	if due.monotonicTime != 0 {
		return min(delay, due.monotonicTime-s.root.MonotonicTime)
	}
	return delay
}

// findDueTime adds the time of its monotonic timer to that of an ordinary timer.
func (s *State) findDueTime(timer memory.Item) dueTime {
	monotonicTime, _ := s.findMonotonicTimer(timer)
	return dueTime{getTime(timer), int64(monotonicTime)}
}

// startDuration returns the time for a new ordinary timer. If that includes a margin, it sets the monotonic timer.
func (s *State) startDuration(duration int64, kind timerKind, subject uint64) int64 {
	due := s.newDueTime(duration)
	if due.monotonicTime != 0 {
		s.insertMonotonicTimer(newTimer(0, kind, 0, subject), due.monotonicTime-s.root.MonotonicTime)
	}
	return due.time
}

// insertTimer sets an ordinary timer and its monotonic timer.
func (s *State) insertTimer(due dueTime, kind timerKind, operationID uint32, subject uint64) {
	timer := newTimer(due.time, kind, operationID, subject)
	s.timers.Insert(timer)
	if due.monotonicTime != 0 {
		s.insertMonotonicTimer(timer, due.monotonicTime-s.root.MonotonicTime)
	}
}

func newMonotonicItems(timer memory.Item, dueTime uint64) (byDueTime, bySubject memory.Item) {
	rank := timer.Rank | monotonicRankFlag
	return memory.Item{Key: monotonicKeyBase + dueTime, Rank: rank, Value: timer.Value},
		memory.Item{Key: subjectKeyBase + timer.Value, Rank: rank, Value: dueTime}
}

// insertMonotonicTimer sets the monotonic timer for the Rank and Value of an ordinary timer. One exists already
// only if a worker has repeated an operation ID.
func (s *State) insertMonotonicTimer(timer memory.Item, duration int64) {
	s.deleteMonotonicTimer(timer)
	byDueTime, bySubject := newMonotonicItems(timer, uint64(s.root.MonotonicTime+duration))
	s.timers.Insert(byDueTime)
	s.timers.Insert(bySubject)
	s.root.MonotonicTimerCount++
}

func (s *State) findMonotonicTimer(timer memory.Item) (dueTime uint64, exists bool) {
	if s.root.MonotonicTimerCount == 0 {
		return 0, false
	}
	_, expected := newMonotonicItems(timer, 0)
	found, exists := s.timers.SeekKey(expected.Key, expected.Rank)
	if !exists || found.Rank != expected.Rank {
		return 0, false
	}
	return found.Value, true
}

func (s *State) deleteMonotonicTimer(timer memory.Item) {
	if dueTime, exists := s.findMonotonicTimer(timer); exists {
		byDueTime, bySubject := newMonotonicItems(timer, dueTime)
		s.timers.Delete(byDueTime)
		s.timers.Delete(bySubject)
		s.root.MonotonicTimerCount--
	}
}

// deleteTimer deletes an ordinary timer and its monotonic timer.
func (s *State) deleteTimer(timer memory.Item) {
	s.timers.Delete(timer)
	s.deleteMonotonicTimer(timer)
}

// GetMonotonicTimerDelay returns the least Entry.ElapsedTime with which the next entry fires a timer, or math.MaxInt64.
func (s *State) GetMonotonicTimerDelay() int64 {
	if s.root.MonotonicTimerCount == 0 || s.AreTimersStopped() {
		return math.MaxInt64
	}
	first, _ := s.timers.Seek(memory.Item{Key: monotonicKeyBase})
	return int64(first.Key-monotonicKeyBase) - s.root.MonotonicTime
}

// isMonotonicTimerDue lets a command evaluate a deadline or TTL whose timer has not yet fired.
func (s *State) isMonotonicTimerDue(kind timerKind, subject uint64) bool {
	if s.root.MonotonicTimerCount == 0 || s.AreTimersStopped() {
		return false
	}
	dueTime, exists := s.findMonotonicTimer(newTimer(0, kind, 0, subject))
	return exists && int64(dueTime) <= s.root.MonotonicTime
}

// removeDeadlineMargin deletes the monotonic timer of t, and moves its deadline to the present time.
func (s *State) removeDeadlineMargin(t *Transaction) {
	s.deleteDeadline(t)
	t.Duration = min(t.Duration, s.getTimerTime()-t.StartTime)
	s.indexes.deadlines.Insert(t.getDeadlineEvent())
}

// fireMonotonicTimer removes the rest of the margin from the subject of the first monotonic timer, which then expires.
func (s *State) fireMonotonicTimer() {
	timer, _ := s.timers.Seek(memory.Item{Key: monotonicKeyBase})
	timer.Rank &^= monotonicRankFlag
	kind, operationID, subject := getKind(timer), uint32(timer.Rank), timer.Value
	var ordinaryTime int64
	switch kind {
	case timerDeadline:
		s.removeDeadlineMargin(s.transactions.modifyRecord(subject))
	case timerOperation, timerSleep:
		ordinaryTime = s.transactions.modifyRecord(subject).FindPending(operationID).TimeoutTime
	case timerWait:
		ordinaryTime = s.findParticipation(subject).findHold(operationID).timeoutTime
	case timerMessage:
		m := s.messages.modifyRecord(subject)
		ordinaryTime, m.ExpiryTime = m.ExpiryTime, min(m.ExpiryTime, s.getTimerTime())
	}
	s.fireTimer(newTimer(ordinaryTime, kind, operationID, subject))
}

func (s *State) hasMonotonicTimer(m *storedMessage) bool {
	_, exists := s.findMonotonicTimer(newTimer(0, timerMessage, 0, m.Number))
	return exists
}

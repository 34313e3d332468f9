package version2

import (
	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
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
func (s *State) advanceMonotonicTime(entry *version2pb.Entry) {
	s.root.MonotonicTime += entry.ElapsedTime
	s.timerMargin = max(0, entry.LatestTime-s.root.Time)
}

// addMargin returns the duration of a new ordinary timer. If that includes a margin, it sets the monotonic timer.
func (s *State) addMargin(duration int64, kind timerKind, operationID uint32, subject uint64) int64 {
	// The SDK refuses a longer duration. From any other worker, it could reach the keys of the monotonic timers.
	if duration > maxDuration.Microseconds() {
		duration = maxDuration.Microseconds()
	}
	if s.timerMargin > 0 {
		s.insertMonotonicTimer(newTimer(0, kind, operationID, subject), duration)
	}
	return duration + s.timerMargin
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
	return found.Value, exists && found.Rank == expected.Rank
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

// hasDueMonotonicTimer reports whether the first monotonic timer is due.
func (s *State) hasDueMonotonicTimer() bool {
	if s.root.MonotonicTimerCount == 0 || s.root.Restoration.GetHoldsTimers() {
		return false
	}
	first, _ := s.timers.Seek(memory.Item{Key: monotonicKeyBase})
	return int64(first.Key-monotonicKeyBase) <= s.root.MonotonicTime
}

// isMonotonicTimerDue lets a command judge a deadline or TTL whose timer has not yet fired.
func (s *State) isMonotonicTimerDue(kind timerKind, subject uint64) bool {
	if s.root.MonotonicTimerCount == 0 || s.root.Restoration.GetHoldsTimers() {
		return false
	}
	dueTime, exists := s.findMonotonicTimer(newTimer(0, kind, 0, subject))
	return exists && int64(dueTime) <= s.root.MonotonicTime
}

// removeDeadlineMargin deletes both timers of t, and moves its deadline to the present time.
func (s *State) removeDeadlineMargin(t *openTransaction) {
	s.deleteTimer(newTimer(t.getDeadline(), timerDeadline, 0, t.Number))
	t.Duration = min(t.Duration, s.root.Time-t.StartTime)
}

// fireMonotonicTimer removes the rest of the margin from the subject of the first monotonic timer, which then expires.
func (s *State) fireMonotonicTimer() {
	timer, _ := s.timers.Seek(memory.Item{Key: monotonicKeyBase})
	timer.Rank &^= monotonicRankFlag
	switch timerKind(timer.Rank >> 32) {
	case timerDeadline:
		s.removeDeadlineMargin(s.transactions.findRecord(timer.Value))
	case timerOperation:
		timer.Key = uint64(s.transactions.findRecord(timer.Value).findPending(uint32(timer.Rank)).TimeoutTime)
	case timerMessage:
		m := s.messages.findRecord(timer.Value)
		timer.Key, m.ExpiryTime = uint64(m.ExpiryTime), min(m.ExpiryTime, s.root.Time)
	}
	s.deleteTimer(timer)
	s.fireTimer(timer)
}

// getRemainingTTL returns the time until the monotonic timer of m, or zero if m has none.
func (s *State) getRemainingTTL(m *storedMessage) int64 {
	if dueTime, exists := s.findMonotonicTimer(newTimer(0, timerMessage, 0, m.Number)); exists {
		return max(1, int64(dueTime)-s.root.MonotonicTime)
	}
	return 0
}

// limitCopyTTL gives the copy of a publication the monotonic timer that the original has.
func (s *State) limitCopyTTL(m *storedMessage, remainingTTL int64) {
	if remainingTTL > 0 {
		s.insertMonotonicTimer(newTimer(0, timerMessage, 0, m.Number), remainingTTL)
	}
}

package timers

import (
	"math"

	"github.com/gendry-freight/reprise/internal/replica/engine/core"
)

// A deadline, timeout or TTL that is set while the log time may lag has two timers, and ends with the first:
//
//   - The ordinary timer includes the entry's margin. It is exact if the log time lags by the whole margin.
//   - The monotonic timer runs on Root.monotonic_time, which no wall clock affects. It is exact while the group has a
//     leader.
//
// Neither is early. A monotonic timer is two items of State.items behind all ordinary ones, and both have the
// ordinary timer's Rank plus monotonicRankFlag. These values are part of the snapshot format.
const (
	// The item {MonotonicKeyBase + due time, Rank, subject} orders the timers.
	MonotonicKeyBase = 2 << 61
	// The item {subjectKeyBase + subject, Rank, due time} finds a subject's timer.
	subjectKeyBase    = 3 << 61
	monotonicRankFlag = 1 << 63
)

// FindDueTime adds the time of its monotonic timer to that of an ordinary timer.
func (s *State) FindDueTime(timer Timer) core.DueTime {
	monotonicTime, _ := s.FindMonotonicTimer(timer)
	return core.DueTime{Time: timer.GetTime(), MonotonicTime: int64(monotonicTime)}
}

// StartDuration returns the time for a new ordinary timer. If that includes a margin, it sets the monotonic timer.
func (s *State) StartDuration(duration int64, kind Kind, subject uint64) int64 {
	due := s.NewDueTime(duration)
	if due.MonotonicTime != 0 {
		s.InsertMonotonicTimer(New(0, kind, 0, subject), due.MonotonicTime-s.Root.MonotonicTime)
	}
	return due.Time
}

// InsertTimer sets an ordinary timer and its monotonic timer.
func (s *State) InsertTimer(due core.DueTime, kind Kind, operationID uint32, subject uint64) {
	timer := New(due.Time, kind, operationID, subject)
	s.Insert(timer)
	if due.MonotonicTime != 0 {
		s.InsertMonotonicTimer(timer, due.MonotonicTime-s.Root.MonotonicTime)
	}
}

func newMonotonicItems(timer Timer, monotonicTime uint64) (byDueTime, bySubject Timer) {
	rank := timer.rank | monotonicRankFlag
	return Timer{MonotonicKeyBase + monotonicTime, rank, timer.Subject}, Timer{subjectKeyBase + timer.Subject, rank, monotonicTime}
}

// InsertMonotonicTimer sets the monotonic timer for the Rank and Value of an ordinary timer. One exists already
// only if a worker has repeated an operation ID.
func (s *State) InsertMonotonicTimer(timer Timer, duration int64) {
	s.DeleteMonotonicTimer(timer)
	byDueTime, bySubject := newMonotonicItems(timer, uint64(s.Root.MonotonicTime+duration))
	s.Insert(byDueTime)
	s.Insert(bySubject)
	s.Root.MonotonicTimerCount++
}

// FindMonotonicTimer returns the due time of the monotonic timer with the kind, operation and subject of timer.
func (s *State) FindMonotonicTimer(timer Timer) (monotonicTime uint64, exists bool) {
	if s.Root.MonotonicTimerCount == 0 {
		return 0, false
	}
	_, expected := newMonotonicItems(timer, 0)
	found, exists := s.items.Seek(expected)
	if !exists || found.key != expected.key || found.rank != expected.rank {
		return 0, false
	}
	return found.Subject, true
}

// DeleteMonotonicTimer leaves the ordinary timer.
func (s *State) DeleteMonotonicTimer(timer Timer) {
	if dueTime, exists := s.FindMonotonicTimer(timer); exists {
		byDueTime, bySubject := newMonotonicItems(timer, dueTime)
		s.Delete(byDueTime)
		s.Delete(bySubject)
		s.Root.MonotonicTimerCount--
	}
}

// DeleteTimer deletes an ordinary timer and its monotonic timer.
func (s *State) DeleteTimer(timer Timer) {
	s.Delete(timer)
	s.DeleteMonotonicTimer(timer)
}

// GetMonotonicTimerDelay returns the least Entry.ElapsedTime with which the next entry fires a timer, or math.MaxInt64.
func (s *State) GetMonotonicTimerDelay() int64 {
	if s.Root.MonotonicTimerCount == 0 || s.AreTimersStopped() {
		return math.MaxInt64
	}
	first, _ := s.items.Seek(Timer{key: MonotonicKeyBase})
	return int64(first.key-MonotonicKeyBase) - s.Root.MonotonicTime
}

// IsMonotonicTimerDue lets a command evaluate a deadline or TTL whose timer has not yet fired.
func (s *State) IsMonotonicTimerDue(kind Kind, subject uint64) bool {
	if s.Root.MonotonicTimerCount == 0 || s.AreTimersStopped() {
		return false
	}
	dueTime, exists := s.FindMonotonicTimer(New(0, kind, 0, subject))
	return exists && int64(dueTime) <= s.Root.MonotonicTime
}

// fireMonotonicTimer removes the rest of the margin from the subject of the first monotonic timer, which then expires.
func (s *State) fireMonotonicTimer() {
	timer, _ := s.items.Seek(Timer{key: MonotonicKeyBase})
	timer.rank &^= monotonicRankFlag
	s.Fire(New(s.removeMargin(timer), timer.GetKind(), timer.GetOperationID(), timer.Subject))
}

// GetMonotonicTime returns the due time of a monotonic timer, or zero if there is none.
func (s *State) GetMonotonicTime(kind Kind, operationID uint32, subject uint64) int64 {
	if dueTime, exists := s.FindMonotonicTimer(New(0, kind, operationID, subject)); exists {
		return max(1, int64(dueTime))
	}
	return 0
}

// ImportMonotonicTimer ignores a DueTime of zero.
func (s *State) ImportMonotonicTimer(dueTime int64, kind Kind, operationID uint32, subject uint64) {
	if dueTime != 0 {
		s.InsertMonotonicTimer(New(0, kind, operationID, subject), dueTime-s.Root.MonotonicTime)
	}
}

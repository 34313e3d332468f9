package exchange

import (
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// A barrier is an EXPIRE for BarrierTransaction. It raises the clock of the group that gets it, and its answer follows
// everything that this group has sent before. A transaction of that group that is still prepared then was undecided when
// the barrier was sent, and commits above its clock. Each stream has at most one unanswered barrier.
//
// A reported commit may not have arrived yet. Reservations, the reads of programs, lock timeouts and overflows that it would change therefore wait for a
// barrier to its home. They never wait for the decision itself, which may depend on further groups or on the waiter.
const (
	BarrierTransaction = 0
	barrierGroupShift  = 64 - core.HomeBits
)

func getBarrierKey(group int, clock int64) uint64 {
	return uint64(group)<<barrierGroupShift | uint64(clock)
}

// RequestBarrier applies an element of Entry.barrier_groups.
func (s *State) RequestBarrier(group uint32) {
	if int(group) != s.Group && int(group) < s.GroupCount {
		s.SendBarrier(int(group))
	}
}

// SendBarrier has no effect while a barrier to group is unanswered.
func (s *State) SendBarrier(group int) {
	if stream := s.Root.Streams[group]; stream.PendingBarrierClock == 0 {
		s.Root.Clock++
		stream.PendingBarrierClock = s.Root.Clock
		s.SendOperationMessage(group, KindExpire, BarrierTransaction, 0)
	}
}

// AwaitBarrier makes a timer fire once MayCommitBy(group, clock) is false.
func (s *State) AwaitBarrier(group int, clock int64, kind timers.Kind, operationID uint32, subject uint64) {
	s.barrierWaiters.Insert(barrierWaiter{groupAndClock: getBarrierKey(group, clock), kindAndOperation: uint64(kind)<<32 | uint64(operationID), subject: subject})
	s.SendBarrier(group)
}

// PassBarrier records the answer to the barrier to group. ResumeBarrierWaiters must follow.
func (s *State) PassBarrier(group int) {
	stream := s.Root.Streams[group]
	stream.PassedBarrierClock, stream.PendingBarrierClock = max(stream.PassedBarrierClock, stream.PendingBarrierClock), 0
}

// ResumeBarrierWaiters starts the timers whose barrier has passed, and sends the next barrier for the others.
func (s *State) ResumeBarrierWaiters(group int) {
	for {
		waiter, exists := s.barrierWaiters.Seek(barrierWaiter{groupAndClock: getBarrierKey(group, 0)})
		switch {
		case !exists || waiter.groupAndClock>>barrierGroupShift != uint64(group):
			return
		case waiter.groupAndClock >= getBarrierKey(group, s.Root.Streams[group].PassedBarrierClock):
			s.SendBarrier(group)
			return
		case !s.TakeWork(1):
			s.tasks.Add(tasks.New(tasks.BarrierWaiters, uint64(group), 0))
			return
		}
		s.barrierWaiters.Delete(waiter)
		s.timers.Insert(timers.New(s.Root.Time, timers.Kind(waiter.kindAndOperation>>32), uint32(waiter.kindAndOperation), waiter.subject))
	}
}

// MayCommitBy reports whether a transaction of home with a prepare or an intent here may commit at or below timestamp, or may have
// committed before the clock passed timestamp.
func (s *State) MayCommitBy(home int, timestamp int64) bool {
	return s.Root.Streams[home].PassedBarrierClock <= timestamp
}

// HandleExpire also answers a barrier, which has no timeout.
func (s *State) HandleExpire(transaction core.Reference, expiry *Message) {
	if due := (core.DueTime{Time: expiry.Timestamp, MonotonicTime: expiry.MonotonicTime}); s.GetDelay(due) > 0 {
		// If the monotonic timer fires first, the ordinary one repeats the answer.
		s.timers.InsertTimer(due, timers.TopicTimeout, expiry.OperationID, transaction)
	} else {
		s.ConfirmExpiry(transaction, expiry.OperationID)
	}
}

// ConfirmExpiry lets EXPIRED follow the control tasks, which may have an earlier publication.
func (s *State) ConfirmExpiry(transaction core.Reference, operationID uint32) {
	if !s.tasks.Follow(tasks.New(tasks.Expired, transaction, uint64(operationID))) {
		s.SendExpired(transaction, operationID)
	}
}

// SendExpired answers an EXPIRE.
func (s *State) SendExpired(transaction core.Reference, operationID uint32) {
	home, number := core.SplitReference(transaction)
	s.SendOperationMessage(home, KindExpired, number, operationID)
}

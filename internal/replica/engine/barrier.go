package engine

import "github.com/gendry-freight/reprise/internal/replica/memory"

// A barrier is an EXPIRE for barrierTransaction. It raises the clock of the group that gets it, and its answer follows
// everything that this group has sent before. A transaction of that group that is still prepared then was undecided when
// the barrier was sent, and commits above its clock. Each stream has at most one unanswered barrier.
//
// A reported commit may not have arrived yet. Reads, lock timeouts and overflows that it would change therefore wait for a
// barrier to its home. They never wait for the decision itself, which may depend on further groups or on the waiter.
//
// State.barrierWaiters holds (group and clock, Rank, Value) for each timer that waits for a barrier above that clock.
const (
	barrierTransaction = 0
	barrierGroupShift  = 64 - homeBits
)

func getBarrierKey(group int, clock int64) uint64 {
	return uint64(group)<<barrierGroupShift | uint64(clock)
}

// requestBarrier applies an element of Entry.barrier_groups.
func (s *State) requestBarrier(group uint32) {
	if int(group) != s.group && int(group) < s.groupCount {
		s.sendBarrier(int(group))
	}
}

// sendBarrier has no effect while a barrier to group is unanswered.
func (s *State) sendBarrier(group int) {
	if stream := s.root.Streams[group]; stream.PendingBarrierClock == 0 {
		s.root.Clock++
		stream.PendingBarrierClock = s.root.Clock
		s.sendOperationMessage(group, kindExpire, barrierTransaction, 0)
	}
}

// awaitBarrier makes a timer fire once mayCommitBy(group, clock) is false.
func (s *State) awaitBarrier(group int, clock int64, kind timerKind, operationID uint32, subject uint64) {
	waiter := newTimer(0, kind, operationID, subject)
	waiter.Key = getBarrierKey(group, clock)
	s.barrierWaiters.Insert(waiter)
	s.sendBarrier(group)
}

// handleBarrierAnswer lets passBarrier follow the continuations, which may have a COMMIT that preceded the answer.
func (s *State) handleBarrierAnswer(group int) {
	if !s.followContinuations(timerBarrier, 0, uint64(group)) {
		s.passBarrier(group)
	}
}

func (s *State) passBarrier(group int) {
	stream := s.root.Streams[group]
	stream.PassedBarrierClock, stream.PendingBarrierClock = max(stream.PassedBarrierClock, stream.PendingBarrierClock), 0
	s.resumeAllBlockedWaiters(s.newContinuation(timerAllBlockedWaiters, appendWord(nil, uint64(0))))
	s.resumeBarrierWaiters(group)
}

// resumeBarrierWaiters starts the timers whose barrier has passed, and sends the next barrier for the others.
func (s *State) resumeBarrierWaiters(group int) {
	for {
		waiter, exists := s.barrierWaiters.Seek(memory.Item{Key: getBarrierKey(group, 0)})
		switch {
		case !exists || waiter.Key>>barrierGroupShift != uint64(group):
			return
		case waiter.Key >= getBarrierKey(group, s.root.Streams[group].PassedBarrierClock):
			s.sendBarrier(group)
			return
		case !s.takeWork(1):
			s.timers.Insert(newTimer(s.root.Time, timerBarrierWaiters, 0, uint64(group)))
			return
		}
		s.barrierWaiters.Delete(waiter)
		s.timers.Insert(newTimer(s.root.Time, getKind(waiter), uint32(waiter.Rank), waiter.Value))
	}
}

// mayCommitBy reports whether a transaction of home that is prepared here may commit at or below timestamp, or may have
// committed before the clock passed timestamp.
func (s *State) mayCommitBy(home int, timestamp int64) bool {
	return s.root.Streams[home].PassedBarrierClock <= timestamp
}

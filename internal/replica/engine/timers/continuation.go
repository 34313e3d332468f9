package timers

// The size of an entry bounds the work of its commands, except where a short command affects much state: it ends a
// large transaction, unblocks many waiters, or starts or ends a subscription with many publications. Such work is
// paid from a budget. What exceeds the budget becomes a continuation, which is a timer that is already due.
//
// A continuation keeps the time of its cause, so it precedes every later timer of its queue.

// Continuation is unfinished work on an address. A RemoteOutcome or DeadlockWalk has a stored message instead.
type Continuation struct {
	kind    Kind
	Address []byte
	// causeTime is the log time of the cause.
	causeTime int64
	// Group is the subscriber of a Publications, or the source of a RemoteOutcome.
	Group uint32
	// IsResumed is set when the timer fires, after every earlier continuation.
	IsResumed bool
}

func (s *State) NewContinuation(kind Kind, address []byte) Continuation {
	return Continuation{kind: kind, Address: address, causeTime: s.Root.Time}
}

func (s *State) DeferContinuation(c Continuation) {
	sequence := s.TakeSequence()
	s.continuations.Put(sequence, c.Address)
	s.Insert(New(c.causeTime, c.kind, c.Group, sequence))
}

func (s *State) TakeContinuation(timer Timer) Continuation {
	address, _ := s.continuations.Get(timer.Subject)
	s.continuations.Delete(timer.Subject)
	return Continuation{timer.GetKind(), address, timer.GetTime(), timer.GetOperationID(), true}
}

// HasContinuations ignores deadlock probes, for which no timeout or barrier has to wait.
func (s *State) HasContinuations() bool {
	return uint64(s.continuations.GetCount()) > s.Root.DeferredWalkCount
}

// FollowContinuations reports whether there are continuations, and then sets a timer that fires after all of them.
func (s *State) FollowContinuations(kind Kind, operationID uint32, subject uint64) bool {
	if !s.HasContinuations() {
		return false
	}
	s.Insert(New(s.Root.Time, kind, operationID, subject))
	return true
}

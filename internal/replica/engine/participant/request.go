package participant

import (
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// HandleRequest creates a hold. It becomes part of p when it starts to wait or is granted. Here and in the
// functions for messages, cases are the decoded ones of the request. issueTime is zero for a transaction of this group.
func (s *State) HandleRequest(p *holds.Participation, requested *progress.Request, cases []progress.SelectCase, timeout core.DueTime, deadlineTime, issueTime int64) {
	h := p.AllocateHold()
	h.Request = *requested
	if !h.IsWait() {
		s.counter.RequestCommittedValue(p, h)
		return
	}
	h.TimeoutTime, h.DeadlineTime = timeout.Time, deadlineTime
	if h.Kind == progress.OperationLock {
		s.lock.RequestLock(p, h)
	} else {
		s.channel.RequestMessage(p, h, cases, issueTime)
	}
	if h.Position != 0 && p.FindWaitingHold(h.Position) != nil {
		s.holds.StartWaitTimers(p, h, timeout.MonotonicTime)
	}
}

// HandleRelease gives up the hold of an operation, if there is one. p may be nil.
func (s *State) HandleRelease(p *holds.Participation, operationID uint32) {
	if h := p.FindHold(operationID); h != nil {
		s.removeHold(p, h)
	}
}

// HandleRemoteRequest handles a REQUEST from the group home.
func (s *State) HandleRemoteRequest(home int, message *exchange.Message) {
	transaction := core.NewReference(home, message.Transaction)
	if s.AwaitsPredecessor(transaction) || s.awaitsAbort(message.Sequence) {
		returned := s.exchange.NewMessage(exchange.KindReturnRequest, message.Transaction)
		returned.Request, returned.Timeout = message.Request, message.Timeout
		s.exchange.SendMessage(home, returned)
		return
	}
	p := s.holds.ModifyOrCreateParticipation(transaction)
	p.InheritPriority(uint8(message.Priority))
	s.HandleRequest(p, message.Request, s.DecodeCases(message.Request), s.exchange.ReadTimeout(message), s.exchange.ReadDeadline(message), message.StartTime)
	s.reportLongWait(home, message)
}

func (s *State) removeHold(p *holds.Participation, h *holds.Hold) {
	switch h.Kind {
	case progress.OperationSelect:
		s.channel.RemoveHold(p, h)
	case progress.OperationLock:
		s.lock.RemoveHold(p, h)
	default:
		s.counter.RemoveHold(p, h)
	}
}

// releaseHolds ends everything that p holds or waits for. It leaves the list of holds as it is.
func (s *State) releaseHolds(p *holds.Participation, committed bool) {
	// The waiters go first, so that nothing released below is granted to this transaction again.
	for _, h := range p.Holds {
		s.removeWaiter(p, h)
	}
	for _, h := range p.Holds {
		switch h.Kind {
		case progress.OperationSelect:
			s.channel.ReleaseHold(p, h, committed)
		case progress.OperationLock:
			s.lock.ReleaseHold(p, h)
		default:
			s.counter.ReleaseHold(h)
		}
	}
}

// HandleReject returns the message of a request, or with AllRejections releases the rejected holds. p may be nil.
func (s *State) HandleReject(p *holds.Participation, requestID uint32) {
	s.channel.RejectMessage(p, requestID)
}

// reportLongWait answers a REQUEST with a STARTED that has only its timeout. The request may have been delayed so much
// that a default deadline would cut the wait short.
func (s *State) reportLongWait(home int, request *exchange.Message) {
	if request.Timeout >= exchange.MinTimeAfterWait.Microseconds() {
		reply := s.exchange.NewMessage(exchange.KindStarted, request.Transaction)
		reply.OperationID, reply.Timeout = request.Request.ID, request.Timeout
		s.exchange.SendMessage(home, reply)
	}
}

// removeWaiter takes h out of its queues if it is waiting.
func (s *State) removeWaiter(p *holds.Participation, h *holds.Hold) {
	switch {
	case h.Position == 0:
	case h.Kind == progress.OperationSelect:
		s.channel.RemoveWaiter(p, h)
	case h.Kind == progress.OperationLock:
		s.lock.RemoveWaiter(p, h)
	default:
		s.counter.RemoveWaiter(p, h)
	}
}

package holds

import (
	"cmp"
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// This file has the owner's side of a wait for a message or a lock, and home/timeout.go the home's. Package waitmodel
// specifies the rules.
//
// A wait begins when its request reaches the owner, which turns the request's durations into times of its own clock. Each
// grant compares those with the time since which the message or lock has been available, so the order and the delay of
// timers decide nothing. The owner answers a request once, and the home never refuses an answer for its time:
//
//	Event                                              Answer
//	A message or the lock is available in time         The grant
//	The timeout has passed, and nothing is undecided   TIMEOUT
//	The transaction's deadline has passed              RETURN_REQUEST, which a home repeats if its deadline has moved
//	RELEASE, COMMIT or ABORT                           None

// IsTooLate reports whether the wait of h had ended at availableTime.
func (h *Hold) IsTooLate(availableTime int64) bool {
	return (h.TimeoutTime != 0 && availableTime >= h.TimeoutTime) || h.IsPastDeadline(availableTime)
}

// IsPastDeadline reports whether the deadline of another group's transaction has passed at time.
func (h *Hold) IsPastDeadline(time int64) bool { return h.DeadlineTime != 0 && time >= h.DeadlineTime }

// StartWaitTimers is called for a new waiting hold. monotonicTime is that of its timeout.
func (s *State) StartWaitTimers(p *Participation, h *Hold, monotonicTime int64) {
	if h.TimeoutTime != 0 {
		s.timers.InsertTimer(core.DueTime{Time: h.TimeoutTime, MonotonicTime: monotonicTime}, timers.Wait, h.ID, p.GetReference())
	}
	if h.DeadlineTime != 0 {
		s.timers.Insert(timers.New(h.DeadlineTime, timers.WaitDeadline, h.ID, p.GetReference()))
	}
}

// StopWaitTimers reverses StartWaitTimers.
func (s *State) StopWaitTimers(p *Participation, h *Hold) {
	if h.TimeoutTime != 0 {
		s.timers.DeleteTimer(timers.New(h.TimeoutTime, timers.Wait, h.ID, p.GetReference()))
	}
	if h.DeadlineTime != 0 {
		s.timers.Delete(timers.New(h.DeadlineTime, timers.WaitDeadline, h.ID, p.GetReference()))
	}
}

// ModifyWait returns the hold of an operation for writing. The hold is nil unless it is waiting.
func (s *State) ModifyWait(transaction core.Reference, operationID uint32) (*Participation, *Hold) {
	p := s.ModifyParticipation(transaction)
	if h := p.FindHold(operationID); h != nil && h.Position != 0 && h.IsWait() {
		return p, h
	}
	return p, nil
}

// UpdateWait handles UPDATE_WAIT.
func (s *State) UpdateWait(transaction core.Reference, message *exchange.Message) {
	if p, h := s.ModifyWait(transaction, message.OperationID); h != nil {
		timeout := s.timers.FindDueTime(timers.New(h.TimeoutTime, timers.Wait, h.ID, transaction))
		s.StopWaitTimers(p, h)
		// A wait that was imported during a restore lacks its timeout.
		h.TimeoutTime, h.DeadlineTime = cmp.Or(h.TimeoutTime, message.Timestamp), s.exchange.ReadDeadline(message)
		s.StartWaitTimers(p, h, timeout.MonotonicTime)
	}
}

// IsTimeoutDue reports whether the timeout of the waiting hold h has passed or is that of a poll, so that an answer follows.
func (s *State) IsTimeoutDue(p *Participation, h *Hold) bool {
	return h.TimeoutTime != 0 && s.GetDelay(s.timers.FindDueTime(timers.New(h.TimeoutTime, timers.Wait, h.ID, p.GetReference()))) <= progress.PollTimeout
}

// AnswerEndedWait answers h with TIMEOUT, or returns its request if the deadline has passed.
func (s *State) AnswerEndedWait(p *Participation, h *Hold) {
	if h.IsPastDeadline(s.GetTimerTime()) {
		message := s.exchange.NewMessage(exchange.KindReturnRequest, p.Number)
		message.Request = &h.Request
		s.exchange.SendMessage(p.Home, message)
		return
	}
	choice := s.NewChoice()
	choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT
	s.AnswerHold(p, h, choice, 0)
}

// NonHolderPosition is added to the queue position of a transaction that does not yet hold the lock.
// An upgrade thus precedes the waiters that could not proceed without it anyway.
const NonHolderPosition = 1 << 62

// TopicWait is the part of a wait that concerns the topic keys of one other group.
type TopicWait struct {
	Owner int
	// StartTime is zero until STARTED has arrived.
	StartTime int64
	Timeout   core.DueTime
	// IsDue is set once the home's timer has fired, and IsConfirmed once EXPIRED has arrived.
	IsDue, IsConfirmed bool
}

// NewWaiter returns the row of a waiting hold with one address.
func (s *State) NewWaiter(p *Participation, h *Hold) Waiter {
	return Waiter{s.HashAddress(h.Address), h.Position, p.GetReference()}
}

// Waiter is the row of a waiting hold in a queue. Key is the hash of an address, or of a term of a filter.
type Waiter struct {
	Key, Position uint64
	Transaction   core.Reference
}

// FindWaiter resolves an item of one of the waiter sets.
func (s *State) FindWaiter(item Waiter) (*Participation, *Hold) {
	if p := s.FindParticipation(item.Transaction); p != nil {
		if h := p.FindWaitingHold(item.Position); h != nil {
			return p, h
		}
	}
	panic(fmt.Sprintf("engine: waiter %d of transaction reference %#x has no hold", item.Position, item.Transaction))
}

// MaxCountedWaiters bounds the work of CountPrecedingWaiters.
const MaxCountedWaiters = 1000

// CountPrecedingWaiters counts up to MaxCountedWaiters waiters before position, with the SeekKey method of their queue.
func CountPrecedingWaiters(seekKey func(key, minPosition uint64) (Waiter, bool), addressHash, position uint64) (count int) {
	waiter, exists := seekKey(addressHash, 1)
	for ; exists && waiter.Position < position && count < MaxCountedWaiters; waiter, exists = seekKey(addressHash, waiter.Position+1) {
		count++
	}
	return count
}

// ConvertWaitCutoff converts the times of an Until at the resumption of a restore.
func (s *State) ConvertWaitCutoff(transaction core.Reference, operationID uint32) {
	h := s.ModifyParticipation(transaction).FindHold(operationID)
	h.TimeoutTime = s.ConvertMarkedCutoff(h.TimeoutTime)
}

// AddTimeoutMargin turns the remaining timeout of waiter into a monotonic timer, and delays its ordinary timer by margin.
func (s *State) AddTimeoutMargin(waiter Waiter, margin int64) {
	p, h := s.FindWaiter(waiter)
	if delay := s.GetDelay(s.timers.FindDueTime(timers.New(h.TimeoutTime, timers.Wait, h.ID, p.GetReference()))); delay > 0 {
		s.StopWaitTimers(p, h)
		h.TimeoutTime, p.Record.Modified = h.TimeoutTime+margin, true
		s.StartWaitTimers(p, h, s.Root.MonotonicTime+delay)
	}
}

package home

import (
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// extendDefaultDeadline lets a deadline that nobody chose count from the timeout of a wait, if its ordinary or its
// monotonic timer would cut that wait short. Neither timer moves back.
func (s *State) extendDefaultDeadline(t *Transaction, timeout core.DueTime) {
	if !t.HasDefaultDeadline {
		return
	}
	timeout.Time = core.RemoveCutoffMark(timeout.Time)
	deadline := timers.New(t.GetDeadline(), timers.Deadline, 0, t.Number)
	deadlineDelay := s.GetDelay(s.timers.FindDueTime(deadline))
	timeoutDelay := s.GetDelay(timeout)
	// timeout includes the present margin. The deadline may include a larger one.
	extendedDeadline := timeout.Time + limits.DefaultDeadline.Microseconds()
	if min(t.GetDeadline()-timeout.Time, deadlineDelay-timeoutDelay) >= exchange.MinTimeAfterWait.Microseconds() {
		return
	}
	if extendedDeadline > t.GetDeadline() {
		s.moveDeadline(t, extendedDeadline)
	}
	s.timers.DeleteMonotonicTimer(deadline)
	if delay := max(deadlineDelay, timeoutDelay+limits.DefaultDeadline.Microseconds()); delay < t.GetDeadline()-s.Root.Time {
		s.timers.InsertMonotonicTimer(deadline, delay)
	}
}

// moveDeadline replaces the deadline of t by a later one.
func (s *State) moveDeadline(t *Transaction, deadline int64) {
	extension := &enginepb.DeadlineExtension{Sequence: s.TakeSequence(), PreviousDeadline: t.GetDeadline()}
	t.DeadlineExtensions = append(t.DeadlineExtensions, extension)
	s.extensions.addExtension(t.Number, extension)
	s.timers.DeleteDeadline(t.GetDeadline(), t.Number)
	t.Duration = deadline - t.StartTime
	s.timers.InsertDeadline(t.GetDeadline(), t.Number)
	s.updateRemoteWaits(t)
}

// HandleStarted lets a default deadline count from the timeout that an owner has reported.
func (s *State) HandleStarted(reply *exchange.Message) {
	if t, pending := s.expireOrModifyPending(reply.Transaction, reply.OperationID); pending != nil && reply.Timeout > 0 {
		s.extendDefaultDeadline(t, s.NewDueTime(reply.Timeout))
	}
}

// ExpireDeadline is called when the timers.Deadline of a transaction has fired.
func (s *State) ExpireDeadline(number uint64) {
	if t := s.expireOrModifyTransaction(number); t != nil && t.MissedDeadline == 0 && t.findRestoreHold() == nil {
		s.FailAssertion("the deadline %d of transaction %d has fired early", t.GetDeadline(), number)
	}
}

// RemoveDeadlineMargin deletes the monotonic timer of a transaction, and moves its deadline to the present time.
func (s *State) RemoveDeadlineMargin(number uint64) {
	t := s.transactions.ModifyRecord(number)
	s.timers.DeleteDeadline(t.GetDeadline(), t.Number)
	t.Duration = min(t.Duration, s.GetTimerTime()-t.StartTime)
	s.timers.InsertDeadline(t.GetDeadline(), t.Number)
}

// deleteAllDeadlines removes a transaction that has committed or aborted from the timers and from all scans.
func (s *State) deleteAllDeadlines(t *Transaction) {
	s.timers.DeleteDeadline(t.GetDeadline(), t.Number)
	s.extensions.removeExtensions(t)
	if t.MissedDeadline != 0 {
		s.Root.OverdueTransactionCount--
	}
}

package home

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/annotations"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/catalog"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// HasDeadline reports whether t has a deadline. Otherwise GetDeadline only orders it in scans.
func (t *Transaction) HasDeadline() bool { return catalog.HasDeadline(&t.Transaction) }

// startDeadline sets the start time and the deadline of the new transaction t. duration is that of its start.
func (s *State) startDeadline(t *Transaction, duration int64) {
	t.StartTime, t.Duration = s.Root.Time, limits.NoDeadline.Microseconds()
	isChosen := duration > 0
	if !isChosen {
		duration, isChosen = s.catalog.FindProgramDeadline(t.Deployment, t.Program)
	}
	t.HasDefaultDeadline = !isChosen
	if duration > 0 || t.HasDefaultDeadline {
		t.Duration = s.timers.StartDuration(core.GetDuration(duration, limits.DefaultDeadline), timers.Deadline, t.Number) - t.StartTime
	}
}

// extendRetention moves the end of the retention of t as extendDefaultDeadline would move a default deadline.
func (s *State) extendRetention(t *Transaction, timeoutTime int64) {
	if cmp.Or(t.RetentionEndTime, t.StartTime+limits.DefaultDeadline.Microseconds())-timeoutTime < exchange.MinTimeAfterWait.Microseconds() {
		s.catalog.IndexStart(&t.Transaction, -1)
		t.RetentionStartTime, t.RetentionEndTime = cmp.Or(t.RetentionStartTime, t.StartTime), timeoutTime+limits.DefaultDeadline.Microseconds()
		s.catalog.IndexStart(&t.Transaction, 1)
	}
}

// ExtendsDeadline reports whether a DeadlineChange to deadline, or to none for zero, would change t.
func (s *State) ExtendsDeadline(t *Transaction, deadline int64) bool {
	due := s.timers.FindDueTime(timers.New(cmp.Or(t.MissedDeadline, t.GetDeadline()), timers.Deadline, 0, t.Number))
	isLater := deadline > due.Time || due.MonotonicTime != 0 && s.GetRemainingDuration(deadline) > s.GetDelay(due)
	return t.HasDeadline() && (deadline == 0 || deadline > s.GetTimerTime() && isLater)
}

// ApplyDeadlineChange also ends the cancellation that a missed deadline has begun.
func (s *State) ApplyDeadlineChange(change *enginepb.DeadlineChange) {
	t, deadline := s.expireOrModifyByID(change.TransactionId), change.Deadline
	if t == nil || !s.ExtendsDeadline(t, deadline) {
		return
	}
	s.recordIntervention(t, annotations.ActionExtend, change.Subject, "")
	isWithinMargin := t.MissedDeadline == 0 && deadline != 0 && deadline <= t.GetDeadline()
	if t.MissedDeadline != 0 {
		t.MissedDeadline = 0
		s.Root.OverdueTransactionCount--
	}
	s.catalog.IndexStart(&t.Transaction, -1)
	if deadline == 0 {
		t.HasDefaultDeadline, t.RetentionStartTime, t.RetentionEndTime = false, t.StartTime, max(t.GetDeadline(), t.StartTime+limits.DefaultDeadline.Microseconds())
		deadline = t.StartTime + limits.NoDeadline.Microseconds()
	}
	if isWithinMargin {
		// The ordinary timer stays, because the log time may jump beyond deadline before the previous monotonic timer would have fired.
		s.timers.InsertMonotonicTimer(timers.New(0, timers.Deadline, 0, t.Number), s.GetRemainingDuration(deadline))
	} else {
		s.moveDeadline(t, deadline)
	}
	s.catalog.IndexStart(&t.Transaction, 1)
	s.scheduleReview(t)
}

// extendDefaultDeadline lets a deadline that nobody chose count from the timeout of a wait, if its ordinary or its
// monotonic timer would cut that wait short. Neither timer moves back.
func (s *State) extendDefaultDeadline(t *Transaction, timeout core.DueTime) {
	timeout.Time = core.RemoveCutoffMark(timeout.Time)
	if !t.HasDeadline() {
		s.extendRetention(t, timeout.Time)
	}
	if !t.HasDefaultDeadline {
		return
	}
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

// moveDeadline replaces the deadline of t by a later one. Only the substitute for a missed deadline can move back.
func (s *State) moveDeadline(t *Transaction, deadline int64) {
	isPrevious := func(extension *enginepb.DeadlineExtension) bool { return extension.PreviousDeadline == deadline }
	for deadline == t.GetDeadline() || slices.ContainsFunc(t.DeadlineExtensions, isPrevious) {
		deadline++ // Scans need distinct positions.
	}
	extension := &enginepb.DeadlineExtension{Sequence: s.TakeSequence(), PreviousDeadline: t.GetDeadline()}
	t.DeadlineExtensions = append(t.DeadlineExtensions, extension)
	s.setDuration(t, deadline-t.StartTime)
	s.extensions.updatePosition(tables.Insert, t, extension)
	s.updateRemoteWaits(t)
}

// setDuration replaces the deadline of t, and deletes its monotonic timer.
func (s *State) setDuration(t *Transaction, duration int64) {
	s.timers.DeleteDeadline(t.GetDeadline(), t.Number)
	s.extensions.updateAlias(tables.Delete, t)
	t.Duration = duration
	s.extensions.updateAlias(tables.Insert, t)
	s.timers.InsertDeadline(t.GetDeadline(), t.Number)
}

// HandleStarted lets a default deadline count from the timeout that an owner has reported.
func (s *State) HandleStarted(reply *exchange.Message) {
	if t, pending := s.expireOrModifyPending(reply.Transaction, reply.OperationID); pending != nil && reply.Timeout > 0 {
		s.extendDefaultDeadline(t, s.NewDueTime(reply.Timeout))
	}
}

// ExpireDeadline is called when the timers.Deadline of a transaction has fired.
func (s *State) ExpireDeadline(number uint64) {
	if t := s.expireOrModifyTransaction(number); t != nil && t.MissedDeadline == 0 && t.findRestoreHold() == nil && !t.awaitsConfirmation() && !s.IsHiddenFollowUp(t) {
		s.FailAssertion("the deadline %d of transaction %d has fired early", t.GetDeadline(), number)
	}
}

// RemoveDeadlineMargin deletes the monotonic timer of a transaction, and moves its deadline to the present time.
func (s *State) RemoveDeadlineMargin(number uint64) {
	t := s.transactions.ModifyRecord(number)
	s.setDuration(t, min(t.Duration, s.GetTimerTime()-t.StartTime))
}

// deleteAllDeadlines removes a transaction that commits or leaves this group from the timers and from all scans.
func (s *State) deleteAllDeadlines(t *Transaction) {
	s.stopDeadline(t)
	s.extensions.removeTransaction(t)
}

// stopDeadline removes t from the timers.
func (s *State) stopDeadline(t *Transaction) {
	s.timers.DeleteDeadline(t.GetDeadline(), t.Number)
	if t.MissedDeadline != 0 {
		s.Root.OverdueTransactionCount--
	}
}

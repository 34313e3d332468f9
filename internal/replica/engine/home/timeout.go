package home

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// The home group runs the timers of sleeps and fetches. The timeout of a wait is decided by the owners of its keys; see
// package holds. Its PendingOperation.TimeoutTime is only the time at which it would end without a delay.

// getLocalTimeout returns the timeout of a wait for a key of this group. Each owner converts a cutoff to its own clock.
func (s *State) getLocalTimeout(pending *enginepb.PendingOperation) core.DueTime {
	if pending.HasFixedTimeout {
		return core.DueTime{Time: s.ConvertCutoff(pending.TimeoutTime), MonotonicTime: pending.MonotonicTimeoutTime}
	}
	return core.GetTimeout(pending)
}

func getTimerKind(pending *enginepb.PendingOperation) timers.Kind {
	if pending.IsSoleSleep {
		return timers.Sleep
	}
	return timers.Operation
}

func (t *Transaction) newOperationTimer(pending *enginepb.PendingOperation) timers.Timer {
	return timers.New(pending.TimeoutTime, getTimerKind(pending), pending.Id, t.Number)
}

// expireOrModifyPending is expireOrModifyTransaction that also returns a pending operation, or nil if there is none.
func (s *State) expireOrModifyPending(number uint64, operationID uint32) (*Transaction, *enginepb.PendingOperation) {
	t := s.expireOrModifyTransaction(number)
	if t == nil {
		return nil, nil
	}
	return t, t.FindPending(operationID)
}

func (t *Transaction) searchStoppedTimers(operationID uint32) (index int, exists bool) {
	return slices.BinarySearchFunc(t.StoppedTimers, operationID,
		func(stopped *enginepb.StoppedTimer, id uint32) int { return cmp.Compare(stopped.Operation, id) })
}

// startTimeout sets the timeout of a new operation. One that continues a rejected operation keeps its time.
func (s *State) startTimeout(t *Transaction, pending *enginepb.PendingOperation, issued *progress.Operation) {
	var timeout core.DueTime
	if index, isStopped := t.searchStoppedTimers(issued.ContinuedOperation - 1); isStopped && issued.ContinuedOperation != 0 {
		timeout = core.DueTime{Time: s.ConvertMarkedCutoff(t.StoppedTimers[index].TimeoutTime), MonotonicTime: t.StoppedTimers[index].MonotonicTime}
	} else if issued.Timeout > 0 {
		timeout = s.NewDueTime(issued.Timeout)
	}
	isSleep, cutoff := pending.Kind == progress.OperationSelect && len(issued.Cases) == 0, s.ConvertCutoff(issued.TimeoutTime)
	if cutoff >= core.UnconvertedCutoff && timeout.Time != 0 && timeout.Time < core.UnconvertedCutoff {
		// Before the resumption, only a log time can be compared with the cutoff.
		timeout = core.DueTime{Time: s.ConvertCutoff(s.Root.Time + max(1, s.GetDelay(timeout)))}
	}
	pending.HasFixedTimeout = cutoff > 0 && (timeout.Time == 0 || cutoff <= timeout.Time)
	// An After keeps its monotonic timer, because only its margin may have put it behind the cutoff.
	if pending.HasFixedTimeout && isSleep {
		timeout.Time = cutoff
	} else if pending.HasFixedTimeout {
		timeout.Time = issued.TimeoutTime
	}
	pending.TimeoutTime, pending.MonotonicTimeoutTime = timeout.Time, timeout.MonotonicTime
	pending.IsSoleSleep = isSleep && !issued.IsWithdrawable()
	if isSleep || IsFetch(pending) {
		s.timers.InsertTimer(timeout, getTimerKind(pending), pending.Id, t.Number)
	}
}

// saveTimeout keeps the timeout of an answered SELECT until the next step, which may reject the message.
func (t *Transaction) saveTimeout(pending *enginepb.PendingOperation) {
	stopped := &enginepb.StoppedTimer{Operation: pending.Id, TimeoutTime: pending.TimeoutTime, MonotonicTime: pending.MonotonicTimeoutTime}
	t.StoppedTimers = tables.InsertSorted(t.StoppedTimers, stopped, func(other *enginepb.StoppedTimer) bool {
		return other.Operation > stopped.Operation
	})
}

// getTimeToDeadline returns a positive duration, or zero if t has no deadline.
func (s *State) getTimeToDeadline(t *Transaction) int64 {
	if !t.HasDeadline() {
		return 0
	}
	return max(1, s.GetRemainingDuration(t.GetDeadline()))
}

// updateRemoteWaits tells the owners of the waits of t its present deadline. A wait that this reaches in time keeps
// its position. RepeatRequest registers any other again.
func (s *State) updateRemoteWaits(t *Transaction) {
	for _, pending := range t.Pending {
		for _, group := range pending.Groups {
			if int(group) != s.Group {
				message := s.exchange.NewMessage(exchange.KindUpdateWait, t.Number)
				message.OperationID, message.Timestamp, message.TimeToDeadline = pending.Id, pending.TimeoutTime, s.getTimeToDeadline(t)
				s.exchange.SendMessage(int(group), message)
			}
		}
	}
}

// RepeatRequest handles RETURN_REQUEST. A wait that has not begun keeps its whole timeout.
func (s *State) RepeatRequest(owner int, returned *exchange.Message) {
	t, pending := s.expireOrModifyPending(returned.Transaction, returned.Request.ID)
	if pending == nil {
		return
	}
	message := s.newRemoteRequest(t, pending, owner, returned.Request)
	message.Timeout = cmp.Or(returned.Timeout, message.Timeout)
	s.exchange.SendMessage(owner, message)
	if t.findAwaited(pending.Id) != nil {
		s.repeatAllChecks(t)
	}
}

// handleTimeout is called when owner has answered pending with TIMEOUT. An operation times out once all its owners have,
// and the home's clock has reached its timeout too, so that tx.Now never precedes a timeout that the program has seen.
func (s *State) handleTimeout(t *Transaction, pending *enginepb.PendingOperation, owner int) {
	index := slices.Index(pending.Groups, uint32(owner))
	if index < 0 {
		return
	}
	pending.Groups = slices.Delete(pending.Groups, index, index+1)
	if len(pending.Groups) > 0 {
		return
	}
	timeout := s.getLocalTimeout(pending)
	timeout.Time = s.ConvertMarkedCutoff(timeout.Time)
	if s.GetDelay(timeout) <= 0 && (owner == s.Group || len(t.Pending) == 1) {
		if s.GetTimerTime() >= timeout.Time {
			pending.MonotonicTimeoutTime = 0 // recordTimeout cannot tell that, because a cutoff is still a log time here.
		}
		s.recordTimeout(t, pending, "")
		return
	}
	// The operation continues as a sleep. If due, it follows the earlier timers of other branches, which a backlog may delay.
	pending.TimeoutTime = timeout.Time
	s.timers.InsertTimer(timeout, getTimerKind(pending), pending.Id, t.Number)
}

// ExpireOperation is called when the timer of a sleep or a fetch has fired.
func (s *State) ExpireOperation(number uint64, operationID uint32) {
	switch t, pending := s.expireOrModifyPending(number, operationID); {
	case pending == nil:
	case IsFetch(pending):
		s.expireFetch(t, pending)
	default:
		s.recordTimeout(t, pending, "")
	}
}

func (s *State) recordTimeout(t *Transaction, pending *enginepb.PendingOperation, detail string) {
	choice := &programpb.Choice{Operation: pending.Id, Status: programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT, Detail: detail}
	if pending.HasFixedTimeout && (pending.MonotonicTimeoutTime == 0 || s.GetTimerTime() >= pending.TimeoutTime) {
		choice.Number = pending.TimeoutTime
	}
	s.sendReleases(t, pending.Id, pending.Groups, NoGroup)
	s.recordChoice(t, pending, choice)
}

// ConvertSleepCutoff converts the time of an Until at the resumption of a restore.
func (s *State) ConvertSleepCutoff(number uint64, operationID uint32) {
	pending := s.transactions.ModifyRecord(number).FindPending(operationID)
	pending.TimeoutTime = s.ConvertMarkedCutoff(pending.TimeoutTime)
}

package engine

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The home group runs the timers of sleeps and fetches. The timeout of a wait is decided by the owners of its keys; see
// wait.go. Its PendingOperation.TimeoutTime is only the time at which it would end without a delay.

func getTimeout(pending *enginepb.PendingOperation) dueTime {
	return dueTime{pending.TimeoutTime, pending.MonotonicTimeoutTime}
}

// getLocalTimeout returns the timeout of a wait for a key of this group. Each owner converts a cutoff to its own clock.
func (s *State) getLocalTimeout(pending *enginepb.PendingOperation) dueTime {
	if pending.HasFixedTimeout {
		return dueTime{time: s.convertCutoff(pending.TimeoutTime)}
	}
	return getTimeout(pending)
}

func getTimerKind(pending *enginepb.PendingOperation) timerKind {
	if pending.IsSoleSleep {
		return timerSleep
	}
	return timerOperation
}

func (t *Transaction) newOperationTimer(pending *enginepb.PendingOperation) memory.Item {
	return newTimer(pending.TimeoutTime, getTimerKind(pending), pending.Id, t.Number)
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
func (s *State) startTimeout(t *Transaction, pending *enginepb.PendingOperation, issued *operation) {
	var timeout dueTime
	if index, isStopped := t.searchStoppedTimers(issued.continuedOperation - 1); isStopped && issued.continuedOperation != 0 {
		timeout = dueTime{t.StoppedTimers[index].TimeoutTime, t.StoppedTimers[index].MonotonicTime}
	} else if issued.timeout > 0 {
		timeout = s.newDueTime(issued.timeout)
	}
	isSleep, cutoff := pending.Kind == operationSelect && len(issued.cases) == 0, s.convertCutoff(issued.timeoutTime)
	latestCutoff := cutoff
	if cutoff >= unconvertedCutoff {
		latestCutoff = s.getDueTime(issued.timeoutTime - s.root.Time) // That of an immediate resumption.
	}
	pending.HasFixedTimeout = cutoff > 0 && (timeout.time == 0 || latestCutoff <= timeout.time)
	if pending.HasFixedTimeout && isSleep {
		timeout = dueTime{time: cutoff}
	} else if pending.HasFixedTimeout {
		timeout = dueTime{time: issued.timeoutTime}
	}
	pending.TimeoutTime, pending.MonotonicTimeoutTime = timeout.time, timeout.monotonicTime
	pending.IsSoleSleep = isSleep && !issued.isWithdrawable()
	if isSleep || IsFetch(pending) {
		s.insertTimer(timeout, getTimerKind(pending), pending.Id, t.Number)
	}
}

// saveTimeout keeps the timeout of an answered SELECT until the next step, which may reject the message.
func (t *Transaction) saveTimeout(pending *enginepb.PendingOperation) {
	stopped := &enginepb.StoppedTimer{Operation: pending.Id, TimeoutTime: pending.TimeoutTime, MonotonicTime: pending.MonotonicTimeoutTime}
	t.StoppedTimers = insertSorted(t.StoppedTimers, stopped, func(other *enginepb.StoppedTimer) bool {
		return other.Operation > stopped.Operation
	})
}

// writeTimeout gives a REQUEST or a START what remains of the timeout of pending.
func (s *State) writeTimeout(message *groupMessage, pending *enginepb.PendingOperation) {
	if pending.HasFixedTimeout {
		message.timestamp = pending.TimeoutTime
	} else if pending.TimeoutTime != 0 {
		message.timeout = cmp.Or(s.getDelay(getTimeout(pending)), 1)
	}
}

// getTimeToDeadline returns a positive duration.
func (s *State) getTimeToDeadline(t *Transaction) int64 {
	return max(1, s.getRemainingDuration(t.getDeadline()))
}

// updateRemoteWaits tells the owners of the waits of t its present deadline. A wait that this reaches in time keeps
// its position. repeatRequest registers any other again.
func (s *State) updateRemoteWaits(t *Transaction) {
	for _, pending := range t.Pending {
		for _, group := range pending.Groups {
			if int(group) != s.group {
				message := s.newGroupMessage(kindUpdateWait, t.Number)
				message.operationID, message.timestamp, message.timeToDeadline = pending.Id, pending.TimeoutTime, s.getTimeToDeadline(t)
				s.sendMessage(int(group), message)
			}
		}
	}
}

// repeatRequest handles RETURN_REQUEST.
func (s *State) repeatRequest(owner int, message *groupMessage) {
	if t, pending := s.expireOrModifyPending(message.transaction, message.request.id); pending != nil {
		s.sendRemoteRequest(t, pending, owner, message.request)
	}
}

// handleTimeout is called when owner has answered pending with TIMEOUT. An operation times out once all its owners have.
func (s *State) handleTimeout(t *Transaction, pending *enginepb.PendingOperation, owner int) {
	index := slices.Index(pending.Groups, uint32(owner))
	if index < 0 {
		return
	}
	pending.Groups = slices.Delete(pending.Groups, index, index+1)
	switch {
	case len(pending.Groups) > 0:
	case owner == s.group || len(t.Pending) == 1 || pending.TimeoutTime > s.getTimerTime():
		s.recordTimeout(t, pending, "")
	default:
		// As a sleep that is due, it follows the earlier timers of the other branches, which a backlog may delay.
		s.timers.Insert(t.newOperationTimer(pending))
	}
}

// expireOperation is called when the timer of a sleep or a fetch has fired.
func (s *State) expireOperation(number uint64, operationID uint32) {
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
	if pending.HasFixedTimeout {
		choice.Number = pending.TimeoutTime
	}
	s.sendReleases(t, pending.Id, pending.Groups, noGroup)
	s.recordChoice(t, pending, choice)
}

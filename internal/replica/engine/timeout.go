package engine

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A message wins against a timeout if and only if the owner of its key has accepted it first, and a lock if it has
// become free first. Two rules make that independent of timer backlogs and of delays between groups:
//
//  1. A request carries its timeout time, and the owner grants a waiter nothing that is later.
//  2. When the timer fires, the home group sends EXPIRE to each owner, and records the timeout only after every
//     EXPIRED. Streams are ordered, so an earlier answer or publication arrives before that confirmation.
//
// The waiters of a topic are in the home group. It therefore confirms last, when it has every earlier publication.

const (
	// clockSkewMargin is added to a timeout time that is compared with another group's clock. Without it, a buffered
	// message could lose against a short timeout because its owner's clock is ahead. EXPIRE usually ends the wait
	// first.
	clockSkewMargin = 250 * time.Millisecond
	// maxClockSkew is the largest difference between the log times of two groups with correct clocks.
	maxClockSkew = 1200 * time.Millisecond
	// confirmationRetryInterval is the time between attempts to confirm a timeout while a wake-up may reach the waiter.
	confirmationRetryInterval = 10 * time.Millisecond
)

func (s *State) getClockSkewMargin(group int) int64 {
	if group == s.group {
		return 0
	}
	return clockSkewMargin.Microseconds()
}

// getAcceptTime returns the time at which a present event is compared with timeouts. While a restore holds the
// timers, it precedes all of them.
func (s *State) getAcceptTime() int64 {
	if s.root.Restoration.GetHoldsTimers() {
		return 0
	}
	return s.root.Time
}

// getStartTime returns GroupMessage.start_time for a message that is sent now. Like a timeout time, it includes the margin.
func (s *State) getStartTime() int64 {
	return s.root.Time + s.timerMargin
}

// getRequestTimeoutTime returns the Hold.timeout_time of a request to group.
func (s *State) getRequestTimeoutTime(t *Transaction, pending *enginepb.PendingOperation, group int) int64 {
	if pending.TimeoutTime == 0 {
		return 0
	}
	if timeoutTime := s.getTimeoutTime(t, pending); timeoutTime != 0 {
		return timeoutTime + s.getClockSkewMargin(group)
	}
	return 0
}

// isTooLate lets a new hold take what may have preceded its wait, if this group's clock is ahead. The home group then
// applies rule 1 by its own clock.
func (h *hold) isTooLate(acceptTime int64) bool {
	return h.timeoutTime != 0 && acceptTime >= h.timeoutTime && (h.position != 0 || acceptTime >= h.skewedStartTime)
}

func (h *hold) isPermittedBySkew(acceptTime int64) bool {
	return h.position == 0 && h.skewedStartTime != 0 && acceptTime >= h.timeoutTime
}

// getAnswerTime returns acceptTime for a waiting hold that may not know its timeout time, and for a grant that only
// skewedStartTime permits. It returns zero for any other. recordTimedAnswer then applies rule 1 instead.
// The timeout time is missing if a restore has suspended it, or if the home group had format version 2
// when it sent the request, which may be after this group's raise.
func (s *State) getAnswerTime(h *hold, acceptTime int64) int64 {
	if h.isPermittedBySkew(acceptTime) {
		return acceptTime
	}
	if h.kind == operationLock && h.blockingTimestamp&waiterDependsOnSkew != 0 {
		return max(acceptTime, h.startTime)
	}
	knowsTimeoutTime := h.timeoutTime != 0
	if h.position == 0 || knowsTimeoutTime {
		return 0
	}
	return acceptTime
}

// recordTimedAnswer is recordAnswer with a result of getAnswerTime, and with the flags of an ANSWER.
func (s *State) recordTimedAnswer(source int, t *Transaction, choice *programpb.Choice, answerTime int64, flags uint32, sequence uint64) {
	if t != nil && answerTime != 0 {
		timeoutTime := s.getTimeoutTime(t, t.FindPending(choice.Operation))
		// The event has certainly preceded the arrival of its answer, whatever the owner's clock says.
		isChecked := timeoutTime != 0
		if isChecked {
			answerTime = min(answerTime, s.root.Time+s.timerMargin)
		}
		if timeoutTime != 0 && answerTime >= timeoutTime+s.getClockSkewMargin(source) {
			if isChecked {
				s.sendReleases(t, choice.Operation, []uint32{uint32(source)}, noGroup)
			}
			return // The timeout releases the grant at the latest.
		}
	}
	needsConfirmation := flags != 0 && t != nil && t.FindPending(choice.Operation) != nil
	isFirstChoice := needsConfirmation && !t.Runnable && t.Phase == phaseRunning
	s.observeGrant(t, source, choice, sequence)
	s.recordAnswer(source, t, choice)
	if !needsConfirmation || t.Phase == phaseAborting {
		return
	}
	if flags&withdrawableAnswer != 0 {
		s.scheduleReceipt(t, source, choice.Operation, isFirstChoice)
	}
	if flags&tentativeAnswer != 0 {
		s.sendOperationMessage(source, kindConfirmGrant, t.Number, choice.Operation)
	}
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

// startOperationTimer sets the timeout of a new operation. One that continues a rejected operation keeps its time.
func (s *State) startOperationTimer(t *Transaction, pending *enginepb.PendingOperation, issued *operation) {
	index, isStopped := t.searchStoppedTimers(issued.continuedOperation - 1)
	if issued.continuedOperation == 0 || !isStopped {
		pending.TimeoutTime = s.root.Time + s.addMargin(issued.timeout, timerOperation, pending.Id, t.Number)
		pending.ResumedTimeout = 0
		if s.suspendsWaits() && !IsFetch(pending) {
			pending.ResumedTimeout = pending.TimeoutTime - s.root.Time - s.timerMargin
		}
	} else {
		stopped := t.StoppedTimers[index]
		pending.TimeoutTime, pending.ResumedTimeout = stopped.TimeoutTime, stopped.ResumedTimeout
		if stopped.MonotonicTime != 0 {
			s.insertMonotonicTimer(newTimer(0, timerOperation, pending.Id, t.Number),
				stopped.MonotonicTime-s.root.MonotonicTime)
		}
	}
	s.timers.Insert(newTimer(pending.TimeoutTime, timerOperation, pending.Id, t.Number))
}

// saveOperationTimer keeps the timers of an answered SELECT until the next step, which may reject the message.
func (s *State) saveOperationTimer(t *Transaction, pending *enginepb.PendingOperation) {
	monotonicTime, exists := s.findMonotonicTimer(newTimer(0, timerOperation, pending.Id, t.Number))
	stopped := &enginepb.StoppedTimer{Operation: pending.Id, TimeoutTime: pending.TimeoutTime, ResumedTimeout: pending.ResumedTimeout}
	if exists {
		stopped.MonotonicTime = int64(monotonicTime)
	} else if len(pending.UnconfirmedGroups) > 0 && pending.TimeoutTime > s.root.Time {
		stopped.MonotonicTime = s.root.MonotonicTime // The monotonic timer has already fired.
	}
	t.StoppedTimers = insertSorted(t.StoppedTimers, stopped, func(other *enginepb.StoppedTimer) bool {
		return other.Operation > stopped.Operation
	})
}

// expireOperation is called when the timer of an operation has fired.
func (s *State) expireOperation(number uint64, operationID uint32) {
	t, pending := s.expireOrModifyPending(number, operationID)
	switch {
	case pending == nil, s.postponeTimeout(t, pending):
	case IsFetch(pending):
		s.expireFetch(t, pending)
	case len(pending.Groups) == 0:
		s.recordTimeout(t, pending, "")
	default:
		// A monotonic timer fires before the margin has passed. The log time alone may lag behind the owners' clocks.
		pending.TimeoutTime = min(pending.TimeoutTime, s.root.Time+s.timerMargin)
		pending.UnconfirmedGroups = s.listKeyOwners(t, pending)
		expiry := s.newGroupMessage(kindExpire, t.Number)
		expiry.operationID = pending.Id
		if h := t.local.findHold(pending.Id); h != nil && h.cases != nil {
			// The owner of a topic has no hold that names the key.
			expiry.request, expiry.startTime = &h.request, s.getStartTime()
		}
		for _, group := range pending.UnconfirmedGroups {
			if int(group) != s.group {
				s.sendMessage(int(group), expiry)
			}
		}
		s.continueExpiry(t, pending)
	}
}

// listKeyOwners returns the groups that were sent a request for an operation, and the owners of its topic keys.
func (s *State) listKeyOwners(t *Transaction, pending *enginepb.PendingOperation) []uint32 {
	owners := slices.Clone(pending.Groups)
	if h := t.local.findHold(pending.Id); h != nil {
		for c := range h.visitCases {
			owners = append(owners, uint32(s.getOwner(c.address)))
		}
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

// handleExpire is the owner's side of rule 2.
func (s *State) handleExpire(transaction reference, expiry *groupMessage) {
	p, operationID := s.modifyParticipation(transaction), expiry.operationID
	if h := p.findHold(operationID); h != nil && h.position != 0 {
		if s.refuseExpiry(p, h) {
			return
		}
		s.updateLockWaitTimer(p, h, (*memory.Set).Delete)
		// No later message may prolong the attempts to confirm.
		h.timeoutTime = min(cmp.Or(h.timeoutTime, math.MaxInt64), s.root.Time+1)
	}
	if expiry.request != nil {
		// A fence may have stopped the subscription while its group had format version 3.
		for c := range expiry.request.visitCases {
			if hasKey(&s.fences, s.getCaseKey(&c)) {
				s.resumeSubscribers(c.address)
			}
		}
	}
	if s.hasContinuations() {
		// One of them may have an earlier grant or publication. This timer follows them all.
		s.timers.Insert(newTimer(s.getAcceptTime()+1, timerConfirmation, operationID, transaction))
	} else {
		s.confirmExpiry(transaction, operationID)
	}
}

func (s *State) confirmExpiry(transaction reference, operationID uint32) {
	p := s.modifyParticipation(transaction)
	if h := p.findHold(operationID); h != nil && h.kind == operationLock {
		// The timer of an expired waiter before h may not have fired yet.
		s.serveLockWaiters(s.newContinuation(timerLockWaiters, h.address), nil)
	}
	if h := p.findHold(operationID); h != nil && h.position != 0 {
		// The wake-up of an earlier message may not have reached the waiter yet.
		result := s.tryLastReceive(p, h)
		if result == receiveBlocked {
			h.blockingTimestamp |= waiterIsExpiring
			return
		}
		if result == receiveDeferred || result == receiveIncomplete {
			retryTime := s.root.Time + confirmationRetryInterval.Microseconds()
			s.timers.Insert(newTimer(retryTime, timerConfirmation, operationID, transaction))
			return
		}
		if result == receiveNothing && s.deferTimeout(p, h) {
			return
		}
		if result != receiveGranted {
			s.handleRelease(p, operationID)
		}
	}
	home, number := splitReference(transaction)
	message := s.newGroupMessage(kindExpired, number)
	message.operationID = operationID
	if s.answers.hasTransaction(transaction) {
		s.deferAnswer(home, message)
	} else {
		s.sendMessage(home, message)
	}
}

// tryLastReceive is tryReceive for a waiter whose timeout has passed. If the search has to continue in later entries,
// continueScans releases the hold unless it finds a message.
func (s *State) tryLastReceive(p *participation, h *hold) receiveResult {
	if !h.isScanning() {
		cases := s.scratch.decodeCases(&h.request)
		if result := s.tryReceive(p, h, cases); result != receiveIncomplete {
			return result
		}
		s.startScan(p, h, cases)
	}
	h.isLastScan = true
	return receiveIncomplete
}

func (s *State) handleExpired(source int, number uint64, operationID uint32, remainingTime int64) {
	if number == barrierTransaction {
		s.handleBarrier(source)
		return
	}
	t, pending := s.expireOrModifyPending(number, operationID)
	if index := slices.Index(pending.GetUnconfirmedGroups(), uint32(source)); index >= 0 && remainingTime > 0 {
		s.restartOperationTimer(t, pending, remainingTime)
	} else if index >= 0 {
		pending.UnconfirmedGroups = slices.Delete(pending.UnconfirmedGroups, index, index+1)
		s.continueExpiry(t, pending)
	}
}

func (s *State) continueExpiry(t *Transaction, pending *enginepb.PendingOperation) {
	switch unconfirmed := pending.UnconfirmedGroups; {
	case len(unconfirmed) == 0:
		s.recordTimeout(t, pending, "")
	case len(unconfirmed) == 1 && int(unconfirmed[0]) == s.group:
		s.sendOperationMessage(s.group, kindExpire, t.Number, pending.Id)
	}
}

func (s *State) recordTimeout(t *Transaction, pending *enginepb.PendingOperation, detail string) {
	s.sendReleases(t, pending.Id, pending.Groups, noGroup)
	s.recordChoice(t, pending, &programpb.Choice{
		Operation: pending.Id, Status: programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT, Detail: detail,
	})
}

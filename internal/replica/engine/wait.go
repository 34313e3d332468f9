package engine

import (
	"cmp"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// This file has the owner's side of a wait for a message or a lock, and timeout.go the home's. Package waitmodel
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

// confirmationRetryInterval is the least time between two attempts to confirm a timeout.
const confirmationRetryInterval = 10 * time.Millisecond

// isTooLate reports whether the wait of h had ended at availableTime.
func (h *hold) isTooLate(availableTime int64) bool {
	return (h.timeoutTime != 0 && availableTime >= h.timeoutTime) || h.isPastDeadline(availableTime)
}

func (h *hold) isPastDeadline(time int64) bool { return h.deadlineTime != 0 && time >= h.deadlineTime }

// readTimeout returns the timeout of a REQUEST or a START that arrives now.
func (s *State) readTimeout(message *groupMessage) dueTime {
	if message.timeout == 0 {
		return dueTime{time: s.convertCutoff(message.timestamp)}
	}
	return s.newDueTime(message.timeout)
}

// readDeadline returns hold.deadlineTime for a REQUEST or an UPDATE_WAIT that arrives now.
func (s *State) readDeadline(message *groupMessage) int64 {
	if message.timeToDeadline == 0 {
		return 0
	}
	return s.newDueTime(message.timeToDeadline).time
}

// startWaitTimers is called for a new waiting hold. monotonicTime is that of its timeout.
func (s *State) startWaitTimers(p *participation, h *hold, monotonicTime int64) {
	if h.timeoutTime != 0 {
		s.insertTimer(dueTime{h.timeoutTime, monotonicTime}, timerWait, h.id, p.getReference())
	}
	if h.deadlineTime != 0 {
		s.timers.Insert(newTimer(h.deadlineTime, timerWaitDeadline, h.id, p.getReference()))
	}
}

func (s *State) stopWaitTimers(p *participation, h *hold) {
	if h.timeoutTime != 0 {
		s.deleteTimer(newTimer(h.timeoutTime, timerWait, h.id, p.getReference()))
	}
	if h.deadlineTime != 0 {
		s.timers.Delete(newTimer(h.deadlineTime, timerWaitDeadline, h.id, p.getReference()))
	}
}

// modifyWait returns the hold of an operation for writing. The hold is nil unless it is waiting.
func (s *State) modifyWait(transaction reference, operationID uint32) (*participation, *hold) {
	p := s.modifyParticipation(transaction)
	if h := p.findHold(operationID); h != nil && h.position != 0 && h.isWait() {
		return p, h
	}
	return p, nil
}

func (r *request) isWait() bool { return r.kind == operationSelect || r.kind == operationLock }

// updateWait handles UPDATE_WAIT.
func (s *State) updateWait(transaction reference, message *groupMessage) {
	if p, h := s.modifyWait(transaction, message.operationID); h != nil {
		timeout := s.findDueTime(newTimer(h.timeoutTime, timerWait, h.id, transaction))
		s.stopWaitTimers(p, h)
		// A wait that was imported during a restore lacks its timeout.
		h.timeoutTime, h.deadlineTime = cmp.Or(h.timeoutTime, message.timestamp), s.readDeadline(message)
		s.startWaitTimers(p, h, timeout.monotonicTime)
	}
}

// isTimeoutDue reports whether the timeout of the waiting hold h has passed or is that of a poll, so that an answer follows.
func (s *State) isTimeoutDue(p *participation, h *hold) bool {
	return h.timeoutTime != 0 && s.getDelay(s.findDueTime(newTimer(h.timeoutTime, timerWait, h.id, p.getReference()))) <= pollTimeout
}

// expireWait is called when a timerWait has fired.
func (s *State) expireWait(transaction reference, operationID uint32) {
	if p, h := s.modifyWait(transaction, operationID); h != nil {
		h.timeoutTime = min(h.timeoutTime, s.getTimerTime()) // A monotonic timer fires before the margin has passed.
		s.expireTopicWaits(p, h)
		s.scheduleConfirmation(p, h)
	}
}

// scheduleConfirmation lets confirmTimeout follow the owners of the topics of h and all continuations, which may have an
// earlier publication or release.
func (s *State) scheduleConfirmation(p *participation, h *hold) {
	if !h.awaitsTopicOwner() && !s.followContinuations(timerConfirmation, h.id, p.getReference()) {
		s.confirmTimeout(p.getReference(), h.id)
	}
}

// confirmTimeout answers a wait whose timeout has passed. If something that preceded the timeout is undecided, its
// decision ends the wait instead.
func (s *State) confirmTimeout(transaction reference, operationID uint32) {
	switch p, h := s.modifyWait(transaction, operationID); {
	case h == nil:
	case h.kind == operationLock:
		s.confirmLockTimeout(p, h)
	default:
		h.blockingTimestamp |= waiterIsExpiring
		if !h.isScanning() {
			// The wake-up of an earlier message may not have reached the waiter yet.
			s.retryReceiver(p, h)
		}
	}
}

// expireWaitDeadline is called when a timerWaitDeadline has fired.
func (s *State) expireWaitDeadline(transaction reference, operationID uint32) {
	if p, h := s.modifyWait(transaction, operationID); h != nil && h.isPastDeadline(s.getTimerTime()) {
		s.endWait(p, h)
	}
}

// endWait ends a wait whose timeout or deadline has passed.
func (s *State) endWait(p *participation, h *hold) {
	s.answerEndedWait(p, h)
	s.removeHold(p, h)
}

func (s *State) answerEndedWait(p *participation, h *hold) {
	if h.isPastDeadline(s.getTimerTime()) {
		message := s.newGroupMessage(kindReturnRequest, p.number)
		message.request = &h.request
		s.sendMessage(p.home, message)
		return
	}
	choice := s.scratch.choices.allocateElement()
	choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT
	s.answerHold(p, h, choice, 0)
}

package engine

import (
	"time"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// timerKind tells what the subject of a timer is. The values are part of the snapshot format.
type timerKind uint64

const (
	timerDeadline     timerKind = 0  // A transaction's deadline.
	timerOperation    timerKind = 1  // The end of a sleep or a fetch of a transaction, unless it is a timerSleep.
	timerRelease      timerKind = 2  // An aborted transaction's wait for its participants.
	timerMessage      timerKind = 3  // A listed message's expiry.
	timerSubscription timerKind = 4  // The end of an idle subscription, by generation.
	timerDeadlock     timerKind = 6  // A transaction's next deadlock probe.
	timerRetention    timerKind = 22 // The next check of an expired message.
	timerSweep        timerKind = 24 // The next sweep of a key, by address hash.
	timerWithdrawal   timerKind = 25 // The withdrawal of the positions of an undecided transaction's messages.
	timerPrepares     timerKind = 27 // The next barriers to the homes of prepared transactions.

	timerUndecidedWait timerKind = 60 // The end of a reservation's wait for undecided transactions, by reference.
	timerHeldMessage   timerKind = 61 // The next renewal of the receipt of a granted message, by reference.
	timerDeferral      timerKind = 62 // The end of the time in which a withdrawable grant defers timeouts, by reference.

	timerCheck timerKind = 80 // The repetition of a check of a cancellation.

	timerSleep         timerKind = 90 // The end of a sleep that is its transaction's only operation.
	timerWait          timerKind = 91 // The timeout of a waiting hold, by reference.
	timerWaitDeadline  timerKind = 92 // The deadline of a waiting hold, by reference.
	timerTopicTimeout  timerKind = 93 // The timeout in an EXPIRE, by reference.
	timerOverflowCheck timerKind = 94 // The next attempt to prepare or commit a credit, by reference.

	// These kinds are above those of the continuations, so that they follow all of an equal time.
	timerConfirmation   timerKind = 95 // The next attempt to confirm the timeout of a waiting hold, by reference.
	timerExpired        timerKind = 96 // The answer to an EXPIRE, by reference.
	timerBarrier        timerKind = 97 // The effect of the answer to a barrier, by group.
	timerBarrierWaiters timerKind = 98 // The start of the remaining timers that have waited for a barrier, by group.

	// The remaining kinds are continuations.
	timerOutcome           timerKind = 7  // The local part of a transaction's commit or abort.
	timerBlockedWaiters    timerKind = 8  // The answers to reservations and reads after a prepared transaction has ended.
	timerPublications      timerKind = 9  // The retained publications for a new subscriber.
	timerCopies            timerKind = 10 // The deletion of an ended subscription's copies.
	timerLockWaiters       timerKind = 20 // The grants of a released lock.
	timerRemoteOutcome     timerKind = 21 // The commit or abort of another group's transaction.
	timerPositions         timerKind = 26 // The withdrawal or renewal of the positions of prepared messages, by reference.
	timerAllBlockedWaiters timerKind = 28 // The answers to reservations and reads after a barrier.
	timerDeadlockWalk      timerKind = 45 // The next move of a deadlock probe without a list of waits.
)

// newTimer returns the item (queue and due time, kind and operation, subject).
func newTimer(time int64, kind timerKind, operationID uint32, subject uint64) memory.Item {
	return memory.Item{Key: kind.getQueue().getFirstKey() + uint64(time), Rank: uint64(kind)<<32 | uint64(operationID), Value: subject}
}

func getTime(timer memory.Item) int64 { return int64(timer.Key & (1<<timerQueueShift - 1)) }

func getKind(timer memory.Item) timerKind { return timerKind(timer.Rank >> 32) }

// getDuration returns microseconds, or fallback in microseconds if it is not positive.
func getDuration(microseconds int64, fallback time.Duration) int64 {
	if microseconds > 0 {
		return microseconds
	}
	return fallback.Microseconds()
}

// seekDeadline returns the first deadline that is not less than pivot, as a timer.
func (s *State) seekDeadline(pivot memory.Item) (timer memory.Item, exists bool) {
	return seekTimeline(&s.indexes.deadlines, pivot)
}

func seekTimeline(deadlines *memory.Timeline, pivot memory.Item) (timer memory.Item, exists bool) {
	first := memory.Event{Time: pivot.Key, Subject: pivot.Value}
	if pivot.Rank > 0 {
		first = memory.Event{Time: pivot.Key + 1}
	}
	event, exists := deadlines.Seek(first)
	return newTimer(int64(event.Time), timerDeadline, 0, event.Subject), exists
}

// deleteDeadline deletes the deadline of t and its monotonic timer.
func (s *State) deleteDeadline(t *Transaction) {
	s.indexes.deadlines.Delete(t.getDeadlineEvent())
	s.deleteMonotonicTimer(newTimer(0, timerDeadline, 0, t.Number))
}

// fireTimer removes a due timer and handles it. A deadline is removed by the abort.
func (s *State) fireTimer(timer memory.Item) {
	s.deleteTimer(timer)
	switch subject := timer.Value; getKind(timer) {
	case timerDeadline:
		if t := s.expireOrModifyTransaction(subject); t != nil && t.MissedDeadline == 0 && t.findRestoreHold() == nil {
			s.failAssertion("the deadline %d of transaction %d has fired early", t.getDeadline(), subject)
		}
	case timerOperation, timerSleep:
		s.expireOperation(subject, uint32(timer.Rank))
	case timerCheck:
		s.repeatCheck(subject, uint32(timer.Rank))
	case timerRelease:
		t := s.transactions.modifyRecord(subject)
		s.usedWork += s.getAuditWork(t)
		s.reportAbort(t)
	case timerMessage:
		s.expireMessage(s.messages.modifyRecord(subject))
	case timerConfirmation:
		s.confirmTimeout(subject, uint32(timer.Rank))
	case timerDeadlock:
		s.startDeadlockProbe(s.transactions.modifyRecord(subject))
	case timerSubscription:
		s.endIdleSubscription(subject)
	case timerOutcome:
		s.continueOutcome(subject)
	case timerBlockedWaiters:
		s.resumeBlockedWaiters(s.takeContinuation(timer))
	case timerPublications:
		s.sendRetainedPublications(s.takeContinuation(timer))
	case timerLockWaiters:
		s.serveLockWaiters(s.takeContinuation(timer))
	case timerRemoteOutcome:
		c := s.takeContinuation(timer)
		s.handleOutcome(int(c.group), s.decodeStoredGroupMessage(c.address))
	case timerDeadlockWalk:
		s.resumeWalk(s.takeContinuation(timer))
	case timerWait:
		s.expireWait(subject, uint32(timer.Rank))
	case timerWaitDeadline:
		s.expireWaitDeadline(subject, uint32(timer.Rank))
	case timerTopicTimeout:
		s.confirmExpiry(subject, uint32(timer.Rank))
	case timerExpired:
		s.sendExpired(subject, uint32(timer.Rank))
	case timerBarrier:
		s.passBarrier(int(subject))
	case timerBarrierWaiters:
		s.resumeBarrierWaiters(int(subject))
	case timerOverflowCheck:
		s.repeatOverflowCheck(subject)
	case timerUndecidedWait:
		s.expireUndecidedWait(s.findParticipation(subject), uint32(timer.Rank))
	case timerHeldMessage:
		s.renewHeldMessage(s.modifyParticipation(subject), uint32(timer.Rank))
	case timerDeferral:
		p := s.modifyParticipation(subject)
		s.endDeferral(p, p.findHold(uint32(timer.Rank)))
	case timerPrepares:
		s.visitPrepares()
	case timerAllBlockedWaiters:
		s.resumeAllBlockedWaiters(s.takeContinuation(timer))
	case timerSweep:
		s.startSweep(subject)
	case timerWithdrawal:
		s.withdrawPositions(s.transactions.modifyRecord(subject))
	case timerPositions:
		s.updatePositions(subject, uint32(timer.Rank))
	case timerRetention:
		s.checkRetention(subject)
	case timerQuarantinedRequest:
		s.repeatQuarantinedRequest(subject, uint32(timer.Rank))
	case timerImportedCancellation:
		s.repeatCancellation(subject, uint32(timer.Rank) == 1)
	case timerCopies:
		s.deleteCopies(s.takeContinuation(timer))
	}
	s.finishCommand()
}

// visitTimers is an iterator over the items that t has in State.timers, apart from the monotonic ones.
func (t *Transaction) visitTimers(yield func(memory.Item) bool) {
	for _, pending := range t.Pending {
		isRunning := pending.TimeoutTime != 0 && len(pending.Groups) == 0
		if isRunning && !yield(t.newOperationTimer(pending)) {
			return
		}
	}
	if dueTime := t.Ending.GetWithdrawalTime(); dueTime != 0 && !yield(newTimer(dueTime, timerWithdrawal, 0, t.Number)) {
		return
	}
	if t.Phase == phaseAborting {
		yield(newTimer(t.Ending.ReleaseTimeoutTime, timerRelease, 0, t.Number))
	} else if dueTime := t.DeadlockCheck.GetDueTime(); dueTime != 0 {
		yield(newTimer(dueTime, timerDeadlock, 0, t.Number))
	}
}

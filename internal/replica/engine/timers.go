package engine

import (
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// timerKind tells what the subject of a timer is. The values are part of the snapshot format.
type timerKind uint64

const (
	timerDeadline     timerKind = 0  // A transaction's deadline.
	timerOperation    timerKind = 1  // The timeout of a transaction's pending operation.
	timerRelease      timerKind = 2  // An aborted transaction's wait for its participants.
	timerMessage      timerKind = 3  // A listed message's expiry.
	timerSubscription timerKind = 4  // The end of an idle subscription, by generation.
	timerConfirmation timerKind = 5  // The next attempt to confirm a timeout, by reference.
	timerDeadlock     timerKind = 6  // A transaction's next deadlock probe.
	timerRetention    timerKind = 22 // The next visit of the retention queue.
	timerLockWait     timerKind = 23 // The timeout of another group's wait for a lock, by reference.
	timerSweep        timerKind = 24 // The next sweep of a key, by address hash.
	timerWithdrawal   timerKind = 25 // The withdrawal of the positions of an undecided transaction's messages.
	timerPrepares     timerKind = 27 // The next barriers to the homes of prepared transactions.

	timerUndecidedWait timerKind = 60 // The end of a reservation's wait for undecided transactions, by reference.
	timerHeldMessage   timerKind = 61 // The next renewal of the receipt of a granted message, by reference.
	timerDeferral      timerKind = 62 // The end of the time in which a withdrawable grant defers timeouts, by reference.

	timerResumedLockWait timerKind = 70 // The LOCK_TIMEOUT message for a transaction's wait, after a restore.

	timerCheck timerKind = 80 // The repetition of a check of a cancellation.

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

// Behind a backlog, the deadlines of the last recentDeadlineAge get 1/recentDeadlineDivisor of an entry's budget.
const (
	recentDeadlineAge     = 400 * time.Millisecond
	recentDeadlineDivisor = 4
)

func newTimer(dueTime int64, kind timerKind, operationID uint32, subject uint64) memory.Item {
	return memory.Item{Key: uint64(dueTime), Rank: uint64(kind)<<32 | uint64(operationID), Value: subject}
}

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

// seekTimer returns the first deadline or other timer that is not less than pivot.
func (s *State) seekTimer(pivot memory.Item) (timer memory.Item, exists bool) {
	timer, exists = s.timers.Seek(pivot)
	if deadline, hasDeadline := s.seekDeadline(pivot); hasDeadline && (!exists || deadline.Key <= timer.Key) {
		return deadline, true
	}
	return timer, exists
}

// deleteDeadline deletes the deadline of t and its monotonic timer.
func (s *State) deleteDeadline(t *Transaction) {
	s.indexes.deadlines.Delete(t.getDeadlineEvent())
	s.deleteMonotonicTimer(newTimer(0, timerDeadline, 0, t.Number))
}

// HasDueTimer reports whether an entry with the given time and a timer budget would fire a timer.
func (s *State) HasDueTimer(entryTime int64) bool {
	return s.GetNextTimerTime() <= entryTime
}

// GetNextTimerTime returns the least Entry.Time with which the next entry fires a timer, or math.MaxInt64.
func (s *State) GetNextTimerTime() int64 {
	timer, exists := s.seekTimer(memory.Item{})
	_, probeTime := s.seekHeldProbe()
	if !exists || int64(timer.Key) > s.limitExpiryTime(math.MaxInt64) {
		return probeTime
	}
	if s.root.Restoration.GetHoldsTimers() {
		return 0
	}
	return min(int64(timer.Key), probeTime)
}

func (s *State) fireTimers(budget int) {
	s.usedWork = 0
	for ; budget > 0 && s.usedWork < s.workBudget && s.GetMonotonicTimerDelay() <= 0; budget-- {
		s.fireMonotonicTimer()
	}
	budget -= s.fireRecentDeadlines(budget / recentDeadlineDivisor)
	for ; budget > 0 && s.usedWork < s.workBudget; budget-- {
		timer, exists := s.seekTimer(memory.Item{})
		if !exists || int64(timer.Key) > s.getExpiryTime() {
			probe, probeTime := s.seekHeldProbe()
			if probeTime > s.root.Time {
				return
			}
			timer = probe
		}
		s.fireTimer(timer)
	}
}

// fireRecentDeadlines lets up to budget deadlines overtake a backlog of older timers, and returns their number.
func (s *State) fireRecentDeadlines(budget int) (firedCount int) {
	pivot := memory.Item{Key: uint64(max(0, s.getExpiryTime()-recentDeadlineAge.Microseconds()))}
	// Without older deadlines, the timers keep their order.
	if oldest, exists := s.seekDeadline(memory.Item{}); !exists || oldest.Key >= pivot.Key {
		return 0
	}
	for ; firedCount < budget && s.usedWork < s.workBudget/recentDeadlineDivisor; firedCount++ {
		timer, exists := s.seekDeadline(pivot)
		if !exists || int64(timer.Key) > s.getExpiryTime() {
			break
		}
		s.fireTimer(timer)
	}
	return firedCount
}

// fireTimer removes a due timer and handles it. A deadline is removed by the abort.
func (s *State) fireTimer(timer memory.Item) {
	s.deleteTimer(timer)
	switch subject := timer.Value; timerKind(timer.Rank >> 32) {
	case timerDeadline:
		if t := s.expireOrModifyTransaction(subject); t != nil && t.MissedDeadline == 0 {
			s.failAssertion("the deadline %d of transaction %d has fired early", t.getDeadline(), subject)
		}
	case timerOperation:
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
		s.confirmExpiry(subject, uint32(timer.Rank))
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
		s.serveLockWaiters(s.takeContinuation(timer), nil)
	case timerRemoteOutcome:
		c := s.takeContinuation(timer)
		s.handleOutcome(int(c.group), s.decodeStoredGroupMessage(c.address))
	case timerDeadlockWalk:
		s.resumeWalk(s.takeContinuation(timer))
	case timerLockWait:
		s.expireLockWait(s.modifyParticipation(subject), uint32(timer.Rank))
	case timerResumedLockWait:
		s.sendLockTimeout(subject, uint32(timer.Rank))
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
		s.visitRetained()
	case timerImportedCancellation:
		s.repeatCancellation(subject)
	case timerCopies:
		s.deleteCopies(s.takeContinuation(timer))
	}
	s.finishCommand()
}

// visitTimers is an iterator over the items that t has in State.timers, apart from the monotonic ones.
func (t *Transaction) visitTimers(yield func(memory.Item) bool) {
	for _, pending := range t.Pending {
		isRunning := pending.TimeoutTime != 0 && len(pending.UnconfirmedGroups) == 0
		if isRunning && !yield(newTimer(pending.TimeoutTime, timerOperation, pending.Id, t.Number)) {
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

package engine

import (
	"math"
	"slices"
	"time"
)

// An unreachable participant keeps a sender undecided, and the fences of its messages would stop receivers that do not
// involve that participant. The home group knows that no commit has been reported, so after withdrawalTimeout it
// withdraws the positions of those messages. It then commits only after their owners have reserved new positions.
//
// The withdrawal is a RELEASE of positionsOperation, and the renewal an EXPIRE of it.
const (
	positionsOperation = math.MaxUint32
	// withdrawalTimeout doubles with each renewal, so that a transaction also commits over slow links.
	withdrawalTimeout  = time.Second
	maxWithdrawalShift = 20
)

// The operation IDs of a timerPositions.
const (
	positionsWithdrawal uint32 = iota
	positionsRenewal
)

// recordMessageOwners is called when the program of t has ended. owners has the group of each effect.
func (s *State) recordMessageOwners(t *Transaction, effects []effect, owners []int) {
	for i, owner := range owners {
		if effects[i].kind == effectMessage && owner != s.group &&
			!slices.Contains(t.Ending.MessageOwners, uint32(owner)) {
			t.Ending.MessageOwners = append(t.Ending.MessageOwners, uint32(owner))
		}
	}
	if len(t.Ending.MessageOwners) > 0 {
		s.startWithdrawalTimer(t)
	}
}

func (s *State) startWithdrawalTimer(t *Transaction) {
	timeout := withdrawalTimeout << min(t.Ending.RenewalCount, maxWithdrawalShift)
	t.Ending.WithdrawalTime = s.root.Time + timeout.Microseconds()
	s.timers.Insert(newTimer(t.Ending.WithdrawalTime, timerWithdrawal, 0, t.Number))
}

func (s *State) stopWithdrawalTimer(t *Transaction) {
	if t.Ending.WithdrawalTime != 0 {
		s.timers.Delete(newTimer(t.Ending.WithdrawalTime, timerWithdrawal, 0, t.Number))
		t.Ending.WithdrawalTime = 0
	}
}

func (s *State) withdrawPositions(t *Transaction) {
	t.Ending.WithdrawalTime = 0
	for _, owner := range t.Ending.MessageOwners {
		s.sendOperationMessage(int(owner), kindRelease, t.Number, positionsOperation)
	}
}

func (t *Transaction) hasWithdrawnPositions() bool {
	return len(t.Ending.MessageOwners) > 0 && t.Ending.WithdrawalTime == 0
}

// renewPositions is called when t is otherwise ready to commit. The confirmations count as PREPARED.
func (s *State) renewPositions(t *Transaction) {
	t.Ending.Awaited = append(t.Ending.Awaited, t.Ending.MessageOwners...)
	t.Ending.RenewalCount++
	s.startWithdrawalTimer(t)
	for _, owner := range t.Ending.MessageOwners {
		s.sendOperationMessage(int(owner), kindExpire, t.Number, positionsOperation)
	}
}

// updatePositions is the owner's side of a withdrawal or a renewal. The two alternate, and each replaces a deferred
// one. A replaced renewal is still confirmed, because the home group sends the next one only then.
func (s *State) updatePositions(transaction reference, action uint32) {
	p := s.modifyParticipation(transaction)
	if p == nil {
		return
	}
	s.timers.Delete(newTimer(0, timerPositions, positionsWithdrawal, transaction))
	if renewal := newTimer(0, timerPositions, positionsRenewal, transaction); containsItem(&s.timers, renewal) {
		s.timers.Delete(renewal)
		s.sendOperationMessage(p.home, kindExpired, p.number, positionsOperation)
	}
	if !s.takeWork(max(0, len(p.effects)-freeOutcomeWork) + s.getByteWork(p.sumEffectBytes())) {
		s.timers.Insert(newTimer(0, timerPositions, action, transaction))
		return
	}
	s.endPreparedMessages(p, nil)
	if action == positionsRenewal {
		s.prepareMessages(p)
		s.sendOperationMessage(p.home, kindExpired, p.number, positionsOperation)
	}
}

// handlePositionsMessage reports whether message belongs to a withdrawal or a renewal, and then handles it.
func (s *State) handlePositionsMessage(source int, message *groupMessage) bool {
	if message.operationID != positionsOperation {
		return false
	}
	if message.kind == kindExpired {
		t := s.transactions.findRecord(message.transaction)
		isConfirmation := t != nil && t.Phase == phaseFinished && t.Ending.RenewalCount > 0
		if isConfirmation {
			s.handlePrepared(source, message)
		}
		return isConfirmation
	}
	transaction := newReference(source, message.transaction)
	switch p := s.findParticipation(transaction); {
	case p == nil || p.prepareTimestamp == 0:
		return false
	case message.kind == kindRelease:
		s.updatePositions(transaction, positionsWithdrawal)
	case message.kind == kindExpire:
		s.updatePositions(transaction, positionsRenewal)
	default:
		return false
	}
	return true
}

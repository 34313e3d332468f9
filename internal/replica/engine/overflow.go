package engine

import (
	"math"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// The outcome of a prepared transaction may already have been reported, and a committed debit or an aborted credit
// lowers the sum that checkCounterChange uses. From format version 4 on, a credit that would overflow therefore first
// waits as a READ of its counter does, and is then checked once more. The barriers of prepare_barrier.go end a wait for
// an undecided transaction, so such waits cannot deadlock.

// overflowWaitOperation is the ID of those READ holds. Their answers reach no program.
const overflowWaitOperation = positionsOperation - 1

// startOverflowWait is called with the result of checkEffects, and reports whether p has to wait instead of failing.
func (s *State) startOverflowWait(p *participation, effects []effect, failure *enginepb.Failure) bool {
	if failure.Code != abortcode.Overflow || !s.HasVersion4() {
		return false
	}
	if s.isOverflowWait(p, p.findHold(overflowWaitOperation)) {
		return true
	}
	isWaiting := false
	for i := range effects {
		if e := &effects[i]; s.dependsOnPreparedChanges(e) {
			if _, isBlocked := s.FindPrepared(e.address, s.root.Clock); !isBlocked {
				continue
			}
			s.addMissingPrepares(s.accounts.getAccount(e.address))
			h := p.allocateHold()
			h.request = request{id: overflowWaitOperation, kind: operationRead, address: e.address}
			s.requestCommittedValue(p, h)
			isWaiting = true
		}
	}
	return isWaiting
}

// dependsOnPreparedChanges reports whether e is a credit that overflows now, but would not without the prepared
// credits and the reserved amount, which is an upper bound of the prepared debits.
func (s *State) dependsOnPreparedChanges(e *effect) bool {
	if e.kind != effectAdd || e.delta <= 0 {
		return false
	}
	a := s.accounts.getAccount(e.address)
	return e.delta > a.getMaxCredit() && e.delta <= math.MaxInt64-max(0, a.amount-a.reserved)
}

// addMissingPrepares starts the barriers for the transactions that have prepared on a before format version 4.
func (s *State) addMissingPrepares(a *account) {
	for _, item := range a.prepared.items[a.prepared.firstIndex:] {
		home, number := splitReference(item.transaction)
		if !item.isRemoved() && !hasKey(&s.prepares, getPrepareKey(home, number)) &&
			!hasKey(&s.prepares, getPrepareKey(home+markedQueueOffset, number)) {
			a.verifyPrepared(&item)
			s.addPrepare(s.findParticipation(item.transaction))
		}
	}
}

// isOverflowWait reports whether startOverflowWait has created h, which may be nil.
func (s *State) isOverflowWait(p *participation, h *hold) bool {
	return h != nil && h.id == overflowWaitOperation && h.kind == operationRead && len(p.effects) > 0 && s.HasVersion4()
}

// hasDeferredPrepare reports whether p has the effects of a PREPARE that awaits repeatOverflowCheck. p may be nil.
func (s *State) hasDeferredPrepare(p *participation) bool {
	return p != nil && p.home != s.group && p.prepareTimestamp == 0 && len(p.effects) > 0 && s.HasVersion4()
}

// scheduleOverflowCheck is called after the removal of a hold of startOverflowWait, and acts on the last one.
func (s *State) scheduleOverflowCheck(p *participation) {
	if !s.isOverflowWait(p, p.findHold(overflowWaitOperation)) {
		s.timers.Insert(newTimer(s.getAcceptTime(), timerOverflowCheck, 0, p.getReference()))
	}
}

// repeatOverflowCheck continues the commit or the prepare of a transaction, unless it has aborted. A failure is final,
// so that later prepares cannot prolong the wait.
func (s *State) repeatOverflowCheck(transaction reference) {
	if home, number := splitReference(transaction); home != s.group {
		s.resumePrepare(s.modifyParticipation(transaction))
	} else if t := s.expireOrModifyTransaction(number); t != nil {
		effectCount := len(t.local.effects)
		if failure := s.checkEffects(&t.local, t.local.effects); failure != nil {
			s.abortTransaction(t, failure.Code, failure.Message)
		} else {
			s.commitIfReady(t)
		}
		s.usedWork += effectCount
	}
}

// deferPrepare keeps effects and their accounts until resumePrepare or the ABORT.
func (s *State) deferPrepare(p *participation, effects []effect) {
	p.effects = append(p.effects[:0], effects...)
	s.retainAccounts(p)
}

// deferWithdrawal records a withdrawal of positions for resumePrepare, as a rejected hold, which grants nothing.
func (p *participation) deferWithdrawal() {
	if p.findHold(positionsOperation) == nil {
		h := p.allocateHold()
		h.id, h.isRejected, p.record.modified = positionsOperation, true, true
		p.insertHold(h)
	}
}

// resumePrepare answers the deferred PREPARE of p, if there is one. p may be nil.
func (s *State) resumePrepare(p *participation) {
	if !s.hasDeferredPrepare(p) {
		return
	}
	s.usedWork += len(p.effects) + s.getByteWork(p.sumEffectBytes())
	s.discardEffects(p)
	if failure := s.checkEffects(p, p.effects); failure != nil {
		p.effects = p.effects[:0]
		s.refusePrepare(p.getReference(), failure)
		return
	}
	s.acceptPrepare(p)
	if h := p.findHold(positionsOperation); h != nil && h.kind == 0 {
		p.removeHold(h)
		s.updatePositions(p.getReference(), positionsWithdrawal)
	}
}

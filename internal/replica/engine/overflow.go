package engine

import (
	"math"
	"slices"
)

// A credit may fit into its counter because of a debit whose commit is reported, but has not arrived. It therefore
// overflows only once the homes of the transactions that are prepared on that counter have answered a barrier, during
// which none of its transaction's counters has changed.

// overflowCheck is the state of that wait.
type overflowCheck struct {
	// clock is Root.clock when the credited counters had the amounts that amountsHash covers.
	clock       int64
	amountsHash uint64
}

// awaitsPreparedChanges is called if checkEffects has failed. It reports whether outcomes in transit may make room for
// all credits among effects, and then arranges a call of repeatOverflowCheck.
func (s *State) awaitsPreparedChanges(p *participation, effects []effect) bool {
	var amountsHash uint64
	var fullCounters []*account
	for i := range effects {
		if e := &effects[i]; e.kind == effectAdd && e.delta > 0 {
			a := s.accounts.getAccount(e.address)
			if e.delta > math.MaxInt64-max(0, a.amount-a.reserved) {
				return false // Each debit has a reservation.
			}
			amountsHash = hashNumbers(uint64(a.amount), hashNumbers(uint64(a.preparedCredit), amountsHash))
			if s.checkCounterChange(p, e) != nil {
				fullCounters = append(fullCounters, a)
			}
		}
	}
	if p.overflowCheck.amountsHash != amountsHash {
		p.overflowCheck = overflowCheck{s.root.Clock, amountsHash}
	}
	for _, a := range fullCounters {
		prepared, exists := a.findBlockingPrepare(p.overflowCheck.clock, s.mayCommitBy)
		if !exists {
			return false
		}
		home, _ := splitReference(prepared)
		s.awaitBarrier(home, p.overflowCheck.clock, timerOverflowCheck, 0, p.getReference())
	}
	return len(fullCounters) > 0
}

// repeatOverflowCheck repeats the commit or the prepare of a transaction.
func (s *State) repeatOverflowCheck(transaction reference) {
	switch p := s.modifyParticipation(transaction); {
	case p == nil || p.prepareTimestamp != 0:
	case p.transaction != nil:
		if t := s.expireTransaction(p.transaction); t != nil && t.Phase == phaseFinished {
			s.commitIfReady(t)
		}
	default:
		effects := slices.Clone(p.effects)
		s.usedWork += len(effects)
		s.discardEffects(p)
		p.effects = p.effects[:0]
		s.handlePrepare(transaction, effects)
	}
}

package engine

import (
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A reservation that would fail first waits for the transactions that are prepared on its counter. The home group does
// not prepare. It marks the counters of its finished transactions instead, so that the answer
// does not depend on the home of such a transaction.
//
// An unreachable participant can keep a transaction undecided. It had not committed at the time of the request, so a
// refusal is correct too, and follows after maxUndecidedWait. While a counter has a mark that is that old, its later
// reservations wait for no mark, because each new one may belong to the same outage.

const (
	// noBlockingTimestamp is the blockingTimestamp of a reservation that waits only for marks. It is in
	// State.undecidedWaiters, so that it delays no read and no other reservation.
	noBlockingTimestamp = -1
	maxUndecidedWait    = time.Second
	// maxSummedMarks bounds the work of awaitsUndecided.
	maxSummedMarks = 64
)

// markUndecided is called when the program of t has ended with effects.
func (s *State) markUndecided(t *Transaction) {
	t.Ending.Sequence = s.takeSequence()
	s.insertMarks(&t.local, t.Ending.Sequence)
}

// insertMarks gives each mark an upper bound of the amount that the outcome of p can make available.
func (s *State) insertMarks(p *participation, sequence uint64) {
	for i := range p.effects {
		if e := &p.effects[i]; e.kind == effectAdd && e.delta > 0 {
			s.marks.addAmount(e.address, sequence, e.delta)
		}
	}
	for _, h := range p.holds {
		if h.isReservation() {
			s.marks.addAmount(h.address, sequence, h.amount)
		}
	}
}

func (s *State) deleteMarks(p *participation, sequence uint64) {
	for address := range p.visitAffectedAddresses {
		if keyspace.GetKind(address) == keyspace.Counter {
			s.marks.deleteMark(address, sequence)
		}
	}
}

// unmarkUndecided follows the release of the local holds of t.
func (s *State) unmarkUndecided(t *Transaction) {
	// An unfinished transaction has no marks, but its released reservations may cover a waiter.
	if t.Ending.Sequence == 0 && !s.mayCoverWaiters() {
		return
	}
	s.deleteMarks(&t.local, t.Ending.Sequence)
	t.Ending.Sequence = 0
	if s.undecidedWaiters.GetCount()+s.blockedWaiters.GetCount() == 0 {
		return
	}
	for address := range t.local.visitAffectedAddresses {
		s.resumeBlockedWaiters(s.newContinuation(timerBlockedWaiters, address))
	}
}

// awaitsUndecided reports whether h is a reservation, and the transactions of this group that had finished before its
// request may make missingAmount available.
func (s *State) awaitsUndecided(h *hold, missingAmount int64) bool {
	if h.kind != operationReserve || h.amount < 0 {
		return false
	}
	counter := s.marks.findCounter(h.address)
	if counter == nil || counter.getSum() < missingAmount {
		return false
	}
	// A waiter with noBlockingTimestamp has its own timer.
	if h.blockingTimestamp != noBlockingTimestamp && counter.getFirstSequence() < s.root.FirstAwaitedMark {
		return false
	}
	count := 0
	for mark := range counter.visitMarks {
		if h.position != 0 && mark.sequence >= h.position {
			break
		}
		missingAmount, count = missingAmount-int64(mark.amount), count+1
		if missingAmount <= 0 || count == maxSummedMarks {
			return true
		}
	}
	return false
}

// moveToUndecidedWaiters is called for a waiting reservation that no prepare blocks.
func (s *State) moveToUndecidedWaiters(p *participation, h *hold) {
	s.blockedWaiters.Delete(s.newWaiterItem(p, h))
	s.indexes.updateBlockedAmount(h, (*memory.Set).Delete)
	h.blockingTimestamp, p.record.modified = noBlockingTimestamp, true
	s.undecidedWaiters.Insert(s.newWaiterItem(p, h))
	s.updateUndecidedAmount(h, (*memory.Set).Insert)
	s.timers.Insert(newTimer(s.root.Time+maxUndecidedWait.Microseconds(), timerUndecidedWait, h.id, p.getReference()))
}

// expireUndecidedWait answers a reservation if it still waits for marks. p may be nil.
func (s *State) expireUndecidedWait(p *participation, operationID uint32) {
	if h := p.findHold(operationID); h != nil && h.position != 0 && !s.tryCommittedValue(p, h, h.blockingTimestamp) {
		s.root.FirstAwaitedMark = max(s.root.FirstAwaitedMark, h.position)
		s.answerWithoutGrant(p, h)
	}
}

// updateUndecidedAmount inserts or deletes the item of h in State.undecidedAmounts, if it waits only for marks.
func (s *State) updateUndecidedAmount(h *hold, update func(*memory.Set, memory.Item)) {
	if h.blockingTimestamp == noBlockingTimestamp {
		update(&s.undecidedAmounts, memory.Item{Key: getFenceKey(h.address), Rank: uint64(h.amount), Value: h.position})
	}
}

// resumeWaitersByAmount grants the smallest reservations that wait for marks, and refuses the largest. It visits two
// blocked ones at most, however many there are.
func (s *State) resumeWaitersByAmount(c continuation) (hasBudget bool) {
	key, addressHash := getFenceKey(c.address), s.hashAddress(c.address)
	for _, isAscending := range [...]bool{true, false} {
		for {
			item, exists := s.undecidedAmounts.SeekKey(key, 0)
			if !exists {
				return true
			}
			if !isAscending {
				item, _ = s.undecidedAmounts.SeekBefore(memory.Item{Key: key, Rank: math.MaxUint64})
			}
			if s.usedWork >= s.workBudget {
				s.deferContinuation(c)
				return false
			}
			waiter, _ := s.undecidedWaiters.SeekKey(addressHash, item.Value)
			if p, h := s.findWaiter(waiter); !s.tryCommittedValue(p, h, h.blockingTimestamp) {
				break
			}
			s.usedWork++
		}
	}
	return true
}

package engine

import (
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A reservation that would fail first waits for the transactions that are prepared on its counter. The home group does
// not prepare. From format version 4 on it marks the counters of its finished transactions instead, so that the answer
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
	// markSumShift splits each amount into two parts, so that the sum of either part cannot overflow.
	markSumShift = 32
)

// markUndecided is called when the program of t has ended with effects.
func (s *State) markUndecided(t *Transaction) {
	if s.HasVersion4() {
		t.Ending.Sequence = s.takeSequence()
		s.insertMarks(&t.local, t.Ending.Sequence)
	}
}

// insertMarks gives each mark an upper bound of the amount that the outcome of p can make available.
func (s *State) insertMarks(p *participation, sequence uint64) {
	addAmount := func(address []byte, amount int64) {
		mark := s.takeMark(sequence, address)
		mark.Value = min(mark.Value+uint64(amount), math.MaxInt64)
		s.undecidedAccounts.Insert(mark)
		s.updateMarkSum(mark, 1)
	}
	for i := range p.effects {
		if e := &p.effects[i]; e.kind == effectAdd && e.delta > 0 {
			addAmount(e.address, e.delta)
		}
	}
	for _, h := range p.holds {
		if h.isReservation() {
			addAmount(h.address, h.amount)
		}
	}
}

// takeMark deletes and returns the mark with sequence on address. Its amount is zero if there is none.
func (s *State) takeMark(sequence uint64, address []byte) memory.Item {
	key := getFenceKey(address)
	mark, exists := s.undecidedAccounts.SeekKey(key, sequence)
	if !exists || mark.Rank != sequence {
		return memory.Item{Key: key, Rank: sequence}
	}
	s.undecidedAccounts.Delete(mark)
	s.updateMarkSum(mark, -1)
	return mark
}

// getMarkSumPart returns the item (complement of key, shift, sum of that part of the amounts of the marks with key).
func (s *State) getMarkSumPart(key, shift uint64) memory.Item {
	if part, exists := s.undecidedAccounts.SeekKey(^key, shift); exists && part.Rank == shift {
		return part
	}
	return memory.Item{Key: ^key, Rank: shift}
}

// updateMarkSum adds sign times the amount of mark to the sum of its counter.
func (s *State) updateMarkSum(mark memory.Item, sign int64) {
	for _, shift := range [...]uint64{0, markSumShift} {
		if amount := uint32(mark.Value >> shift); amount != 0 {
			part := s.getMarkSumPart(mark.Key, shift)
			s.undecidedAccounts.Delete(part)
			part.Value += uint64(sign * int64(amount))
			if part.Value != 0 {
				s.undecidedAccounts.Insert(part)
			}
		}
	}
}

// getMarkSum returns the sum of the marks with key, or math.MaxInt64 if that is less.
func (s *State) getMarkSum(key uint64) int64 {
	low := s.getMarkSumPart(key, 0).Value
	high := s.getMarkSumPart(key, markSumShift).Value + low>>markSumShift
	if high > math.MaxInt32 {
		return math.MaxInt64
	}
	return int64(high<<markSumShift | low&math.MaxUint32)
}

func (s *State) deleteMarks(p *participation, sequence uint64) {
	for address := range p.visitAffectedAddresses {
		if keyspace.GetKind(address) == keyspace.Counter {
			s.takeMark(sequence, address)
		}
	}
}

// unmarkUndecided follows the release of the local holds of t.
func (s *State) unmarkUndecided(t *Transaction) {
	// An unfinished transaction has no marks, but its released reservations may cover a waiter.
	if t.Ending.Sequence == 0 && s.undecidedWaiters.GetCount() == 0 {
		return
	}
	s.deleteMarks(&t.local, t.Ending.Sequence)
	t.Ending.Sequence = 0
	for address := range t.local.visitAffectedAddresses {
		s.resumeBlockedWaiters(s.newContinuation(timerBlockedWaiters, address))
	}
}

// awaitsUndecided reports whether h is a reservation, and the transactions of this group that had finished before its
// request may make missingAmount available.
func (s *State) awaitsUndecided(h *hold, missingAmount int64) bool {
	if h.kind != operationReserve || h.amount < 0 || s.undecidedAccounts.GetCount() == 0 {
		return false
	}
	key := getFenceKey(h.address)
	if s.getMarkSum(key) < missingAmount {
		return false
	}
	mark, exists := s.undecidedAccounts.SeekKey(key, 0)
	// A waiter with noBlockingTimestamp has its own timer.
	if h.blockingTimestamp != noBlockingTimestamp && mark.Rank < s.root.FirstAwaitedMark {
		return false
	}
	for count := 1; exists && (h.position == 0 || mark.Rank < h.position); count++ {
		missingAmount -= int64(mark.Value)
		if missingAmount <= 0 || count == maxSummedMarks {
			return true
		}
		mark, exists = s.undecidedAccounts.SeekKey(mark.Key, mark.Rank+1)
	}
	return false
}

// moveToUndecidedWaiters is called for a waiting reservation that no prepare blocks.
func (s *State) moveToUndecidedWaiters(p *participation, h *hold) {
	s.blockedWaiters.Delete(s.newWaiterItem(p, h))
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

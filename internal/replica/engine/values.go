package engine

import (
	"bytes"
	"encoding/binary"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// DecodeCounter returns the amount that a stored counter value holds. An absent value is zero.
func DecodeCounter(value []byte) int64 {
	amount, _ := binary.Uvarint(value)
	return int64(amount)
}

// Change is a committed write: a delta for a counter, or a new value for a map entry.
type Change struct {
	Address   []byte
	Timestamp int64
	Delta     int64
	// PreviousAmount is the amount of a counter before the change.
	PreviousAmount int64
	Value          []byte
}

// ApplyTo returns the stored value that results from applying the change to value.
func (c Change) ApplyTo(value []byte) []byte {
	if keyspace.GetKind(c.Address) != keyspace.Counter {
		return c.Value
	}
	if amount := DecodeCounter(value) + c.Delta; amount != 0 {
		return binary.AppendUvarint(nil, uint64(amount))
	}
	return nil
}

// GetValue returns the committed value of a counter or map entry, or nil.
func (s *State) GetValue(address []byte) []byte { return s.accounts.getValue(address) }

// FindPrepared reports whether a transaction is prepared on address at or below timestamp, and its home. It omits those
// that a later barrier has found undecided.
func (s *State) FindPrepared(address []byte, timestamp int64) (home int, exists bool) {
	transaction, exists := s.accounts.findPrepared(address, timestamp, s.mayCommitBy)
	home, _ = splitReference(transaction)
	return home, exists
}

// requestCommittedValue serves a reservation or an unlocked read. A transaction that is prepared on the
// address may already be acknowledged as committed, so a read, or a reservation that would fail, first
// waits for those transactions. undecided.go covers the transactions of this group.
func (s *State) requestCommittedValue(p *participation, h *hold) {
	if !s.tryCommittedValue(p, h, s.root.Clock) {
		h.position, h.blockingTimestamp = s.takeSequence(), s.root.Clock
		p.insertHold(h)
		s.addKeyWaiter(p, h)
		s.indexes.updateBlockedAmount(h, (*memory.Set).Insert)
		if _, isBlocked := s.FindPrepared(h.address, h.blockingTimestamp); !isBlocked {
			s.moveToUndecidedWaiters(p, h)
		}
	}
}

// tryCommittedValue answers the hold unless it has to wait for a prepare at or below blockingTimestamp.
func (s *State) tryCommittedValue(p *participation, h *hold, blockingTimestamp int64) bool {
	a := s.accounts.getAccount(h.address)
	s.accounts.assertValid(a)
	if h.kind == operationReserve && h.amount >= 0 && h.amount <= a.amount-a.reserved {
		a.reserved += h.amount
		s.removeWaiter(p, h)
		p.grantHold(h, 0)
		s.answerHold(p, h, s.scratch.choices.allocateElement(), 0)
		return true
	}
	_, isBlocked := a.findBlockingPrepare(blockingTimestamp, s.mayCommitBy)
	if isBlocked || s.awaitsUndecided(h, h.amount-(a.amount-a.reserved)) {
		return false
	}
	s.answerWithoutGrant(p, h)
	return true
}

// answerWithoutGrant answers a read, or refuses a reservation.
func (s *State) answerWithoutGrant(p *participation, h *hold) {
	choice := s.scratch.choices.allocateElement()
	if h.kind == operationReserve {
		choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_INSUFFICIENT_FUNDS
	} else {
		a := s.accounts.getAccount(h.address)
		choice.Number, choice.Value = a.amount, a.value
	}
	s.removeWaiter(p, h)
	p.dropHold(h)
	s.answerHold(p, h, choice, 0)
}

func (s *State) resumeBlockedWaiters(c continuation) {
	if hasBudget := s.resumeWaiterQueue(c, &s.undecidedWaiters); hasBudget {
		s.resumeWaiterQueue(c, &s.blockedWaiters)
	}
}

// resumeWaiterQueue stops at the first waiter on address that is still blocked: the later ones have blocking
// timestamps at least as high, and follow the same marks. A later reservation may need a smaller amount, so
// blockedWaiters is then searched by amount. undecidedWaiters is searched to the end of the scan budget first.
func (s *State) resumeWaiterQueue(c continuation, queue *memory.Set) (hasBudget bool) {
	if queue.GetCount() == 0 {
		return true
	}
	addressHash := s.hashAddress(c.address)
	item, exists := queue.SeekKey(addressHash, 0)
	for ; exists; item, exists = queue.SeekKey(addressHash, item.Rank+1) {
		p, h := s.findWaiter(item)
		if !bytes.Equal(h.address, c.address) {
			continue
		}
		if !s.takeWork(1) {
			s.deferContinuation(c)
			return false
		}
		if s.tryCommittedValue(p, h, h.blockingTimestamp) {
			continue
		}
		if queue == &s.undecidedWaiters {
			s.usedWork-- // A continuation starts at the first waiter, so blocked waiters must not cause one.
			if !s.scans.takeSeeks(maxSummedMarks) {
				return s.resumeWaitersByAmount(c)
			}
			continue
		}
		if _, isBlocked := s.FindPrepared(h.address, h.blockingTimestamp); isBlocked {
			return s.grantCoveredReservations(c)
		}
		s.moveToUndecidedWaiters(p, h)
	}
	return true
}

// grantCoveredReservations grants the reservations of blockedWaiters that the free amount of c.address covers, the
// smallest first. It visits no other waiter.
func (s *State) grantCoveredReservations(c continuation) (hasBudget bool) {
	key, addressHash := getFenceKey(c.address), s.hashAddress(c.address)
	for {
		item, exists := s.indexes.blockedAmounts.SeekKey(key, 0)
		if a := s.accounts.getAccount(c.address); !exists || int64(item.Rank) > a.amount-a.reserved {
			return true
		}
		waiter, _ := s.blockedWaiters.SeekKey(addressHash, item.Value)
		if p, h := s.findWaiter(waiter); !s.tryCommittedValue(p, h, h.blockingTimestamp) {
			return true
		}
		// The grant precedes its charge, so that each continuation makes progress after the charge for the first waiter.
		if !s.takeWork(1) {
			s.deferContinuation(c)
			return false
		}
	}
}

// mayCoverWaiters reports whether the release of an unfinished transaction's reservation has to resume its counter's
// waiters.
func (s *State) mayCoverWaiters() bool {
	return s.undecidedWaiters.GetCount()+s.indexes.blockedAmounts.GetCount() > 0
}

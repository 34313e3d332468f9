package engine

import (
	"encoding/binary"
	"math"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// For each counter: 0 <= reserved <= value, and value + prepared credit <= math.MaxInt64.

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
	Value     []byte
}

// ApplyTo returns the stored value that results from applying the change to value.
func (c Change) ApplyTo(value []byte) []byte { return c.applyWithBuffer(nil, value) }

// applyWithBuffer is ApplyTo with an empty buffer for the value of a counter.
func (c Change) applyWithBuffer(buffer, value []byte) []byte {
	if keyspace.GetKind(c.Address) != keyspace.Counter {
		return c.Value
	}
	if amount := DecodeCounter(value) + c.Delta; amount != 0 {
		return binary.AppendUvarint(buffer, uint64(amount))
	}
	return nil
}

// GetValue returns the committed value of a counter or map entry, or nil.
func (s *State) GetValue(address []byte) []byte { return s.data.Get(address) }

func (s *State) commitChange(change Change) {
	stored := s.data.Get(change.Address)
	if change.Delta != 0 {
		s.assertCounter(change.Address, 0, DecodeCounter(stored)+change.Delta)
	}
	s.data.Put(change.Address, change.applyWithBuffer(s.scratch.amount[:0], stored))
	s.result.Changes = append(s.result.Changes, change)
}

// FindPrepared reports whether a transaction is prepared on address at or below timestamp, and its home.
func (s *State) FindPrepared(address []byte, timestamp int64) (home int, exists bool) {
	item, exists := s.prepared.SeekKey(s.hashAddress(address), 0)
	home, _ = splitReference(item.Value)
	return home, exists && int64(item.Rank) <= timestamp
}

func (s *State) checkCounterChange(p *participation, e *effect) *enginepb.Failure {
	if e.delta < 0 {
		if _, _, reserved := p.countGranted(operationReserve, e.address); reserved+e.delta < 0 {
			return newFailure(abortcode.InvalidArgument, "the change of %d to %s exceeds the reservation of %d",
				e.delta, describeAddress(e.address), reserved)
		}
		return nil
	}
	_, preparedCredit := s.counters.getAmounts(e.address)
	if e.delta > math.MaxInt64-DecodeCounter(s.data.Get(e.address))-preparedCredit {
		return newFailure(abortcode.Overflow, "adding %d to %s would exceed the limit of %d",
			e.delta, describeAddress(e.address), int64(math.MaxInt64))
	}
	return nil
}

// requestCommittedValue serves a reservation or an unlocked read. A transaction that is prepared on the
// address may already be acknowledged as committed, so a read, or a reservation that would fail, first
// waits for those transactions.
func (s *State) requestCommittedValue(p *participation, h *hold) {
	if !s.tryCommittedValue(p, h, s.root.Clock) {
		h.position, h.blockingTimestamp = s.takeSequence(), s.root.Clock
		s.blockedWaiters.Insert(s.newWaiterItem(p, h, h.address))
	}
}

// tryCommittedValue answers the hold unless it has to wait for a prepare at or below blockingTimestamp.
func (s *State) tryCommittedValue(p *participation, h *hold, blockingTimestamp int64) bool {
	value := s.data.Get(h.address)
	if h.kind == operationReserve {
		reserved, _ := s.counters.getAmounts(h.address)
		s.assertCounter(h.address, reserved, DecodeCounter(value))
		if h.amount >= 0 && h.amount <= DecodeCounter(value)-reserved {
			s.counters.addAmounts(h.address, h.amount, 0)
			h.position, h.blockingTimestamp = 0, 0
			s.answerHold(p, h, s.scratch.choices.allocateElement(), 0)
			return true
		}
	}
	if _, isBlocked := s.FindPrepared(h.address, blockingTimestamp); isBlocked {
		return false
	}
	choice := s.scratch.choices.allocateElement()
	switch {
	case h.kind == operationReserve:
		choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_INSUFFICIENT_FUNDS
	case keyspace.GetKind(h.address) == keyspace.Counter:
		choice.Number = DecodeCounter(value)
	default:
		choice.Value = value
	}
	p.removeHold(h)
	s.answerHold(p, h, choice, 0)
	return true
}

// resumeBlockedWaiters stops at the first waiter that is still blocked: the later ones have blocking
// timestamps at least as high.
func (s *State) resumeBlockedWaiters(addressHash uint64) {
	for {
		item, exists := s.blockedWaiters.SeekKey(addressHash, 0)
		if !exists {
			return
		}
		p, h := s.findWaiter(item)
		if !s.tryCommittedValue(p, h, h.blockingTimestamp) {
			return
		}
		s.blockedWaiters.Delete(item)
	}
}

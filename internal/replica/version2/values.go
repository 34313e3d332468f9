package version2

import (
	"encoding/binary"
	"math"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
)

// For each counter: 0 <= reserved <= value, and value + prepared credit <= math.MaxInt64.

// decodeCounter returns the amount that a stored counter value holds. An absent value is zero.
func decodeCounter(value []byte) int64 {
	amount, _ := binary.Uvarint(value)
	return int64(amount)
}

// commitChange adds delta if address is that of a counter, and stores value otherwise. A counter of zero is absent.
func (s *State) commitChange(address []byte, delta int64, value []byte) {
	if keyspace.GetKind(address) == keyspace.Counter {
		value = nil
		if amount := decodeCounter(s.data.Get(address)) + delta; amount != 0 {
			value = binary.AppendUvarint(nil, uint64(amount))
		}
	}
	s.data.Put(address, value)
}

// getAmounts returns the tentative amounts of a counter.
func (s *State) getAmounts(address []byte) (reserved, preparedCredit int64) {
	var counter version2pb.CounterState
	loadRecord(&s.counters, address, &counter)
	return counter.Reserved, counter.PreparedCredit
}

func (s *State) addAmounts(address []byte, reserved, preparedCredit int64) {
	var counter version2pb.CounterState
	loadRecord(&s.counters, address, &counter)
	counter.Reserved += reserved
	counter.PreparedCredit += preparedCredit
	s.storeRecord(&s.counters, address, &counter)
}

// isPrepared reports whether a transaction is prepared on address at or below timestamp.
func (s *State) isPrepared(address []byte, timestamp int64) bool {
	item, exists := s.prepared.SeekKey(hashAddress(address), 0)
	return exists && int64(item.Rank) <= timestamp
}

func (s *State) checkCounterChange(p *participation, e *effect) *version2pb.Failure {
	if e.delta < 0 {
		if _, _, reserved := p.countGranted(operationReserve, e.address); reserved+e.delta < 0 {
			return newFailure(abortcode.InvalidArgument, "the change of %d to %s exceeds the reservation of %d",
				e.delta, describeAddress(e.address), reserved)
		}
		return nil
	}
	_, preparedCredit := s.getAmounts(e.address)
	if e.delta > math.MaxInt64-decodeCounter(s.data.Get(e.address))-preparedCredit {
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
		s.blockedWaiters.Insert(newWaiterItem(p, h, h.address))
	}
}

// tryCommittedValue answers the hold unless it has to wait for a prepare at or below blockingTimestamp.
func (s *State) tryCommittedValue(p *participation, h *hold, blockingTimestamp int64) bool {
	value := s.data.Get(h.address)
	if h.kind == operationReserve {
		reserved, _ := s.getAmounts(h.address)
		if h.amount >= 0 && h.amount <= decodeCounter(value)-reserved {
			s.addAmounts(h.address, h.amount, 0)
			h.position, h.blockingTimestamp = 0, 0
			s.answerHold(p, h, &programpb.Choice{})
			return true
		}
	}
	if s.isPrepared(h.address, blockingTimestamp) {
		return false
	}
	choice := &programpb.Choice{}
	switch {
	case h.kind == operationReserve:
		choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_INSUFFICIENT_FUNDS
	case keyspace.GetKind(h.address) == keyspace.Counter:
		choice.Number = decodeCounter(value)
	default:
		choice.Value = value
	}
	p.removeHold(h)
	s.answerHold(p, h, choice)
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

package engine

import (
	"encoding/binary"
	"math"

	"github.com/gendry-freight/reprise/internal/abortcode"
	"github.com/gendry-freight/reprise/internal/keyspace"
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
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
func (s *State) GetValue(address []byte) []byte { return s.data.Get(address) }

func (s *State) commitChange(change Change) {
	s.data.Put(change.Address, change.ApplyTo(s.data.Get(change.Address)))
	s.result.Changes = append(s.result.Changes, change)
}

// FindPrepared reports whether a transaction is prepared on address at or below timestamp, and its home.
func (s *State) FindPrepared(address []byte, timestamp int64) (home int, exists bool) {
	item, exists := s.prepared.SeekKey(hashAddress(address), 0)
	home, _ = splitReference(item.Value)
	return home, exists && int64(item.Rank) <= timestamp
}

// loadCounterState returns a record that the next call overwrites.
func (s *State) loadCounterState(address []byte) *enginepb.CounterState {
	counter := &s.scratch.counter
	counter.Reserved, counter.PreparedCredit = 0, 0
	loadRecord(&s.counters, address, counter)
	return counter
}

func (s *State) adjustCounterState(address []byte, reserved, preparedCredit int64) {
	counter := s.loadCounterState(address)
	counter.Reserved += reserved
	counter.PreparedCredit += preparedCredit
	s.storeRecord(&s.counters, address, counter)
}

func (s *State) checkCounterChange(p *participation, effect *programpb.Effect) *enginepb.Failure {
	if effect.Delta < 0 {
		if _, _, reserved := p.countGranted(operationReserve, effect.Address); reserved+effect.Delta < 0 {
			return newFailure(abortcode.InvalidArgument, "the change of %d to %s exceeds the reservation of %d",
				effect.Delta, describeAddress(effect.Address), reserved)
		}
		return nil
	}
	counter := s.loadCounterState(effect.Address)
	if effect.Delta > math.MaxInt64-DecodeCounter(s.data.Get(effect.Address))-counter.PreparedCredit {
		return newFailure(abortcode.Overflow, "adding %d to %s would exceed the limit of %d",
			effect.Delta, describeAddress(effect.Address), int64(math.MaxInt64))
	}
	return nil
}

// requestCommittedValue serves a reservation or an unlocked read. A transaction that is prepared on the
// address may already be acknowledged as committed, so a read, or a reservation that would fail, first
// waits for those transactions.
func (s *State) requestCommittedValue(p *participation, hold *enginepb.Hold) {
	if !s.tryCommittedValue(p, hold, s.root.Clock) {
		hold.Position, hold.BlockingTimestamp = s.takeSequence(), s.root.Clock
		s.blockedWaiters.Insert(newWaiterItem(p, hold, hold.Operation.Address))
	}
}

// tryCommittedValue answers the hold unless it has to wait for a prepare at or below blockingTimestamp.
func (s *State) tryCommittedValue(p *participation, hold *enginepb.Hold, blockingTimestamp int64) bool {
	operation := hold.Operation
	value := s.data.Get(operation.Address)
	if operation.Kind == operationReserve {
		counter := s.loadCounterState(operation.Address)
		if operation.Amount >= 0 && operation.Amount <= DecodeCounter(value)-counter.Reserved {
			counter.Reserved += operation.Amount
			s.storeRecord(&s.counters, operation.Address, counter)
			hold.Position, hold.BlockingTimestamp = 0, 0
			s.answer(p, hold, s.scratch.choices.allocate())
			return true
		}
	}
	if _, isBlocked := s.FindPrepared(operation.Address, blockingTimestamp); isBlocked {
		return false
	}
	choice := s.scratch.choices.allocate()
	switch {
	case operation.Kind == operationReserve:
		choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_INSUFFICIENT_FUNDS
	case keyspace.GetKind(operation.Address) == keyspace.Counter:
		choice.Number = DecodeCounter(value)
	default:
		choice.Value = value
	}
	p.removeHold(hold)
	s.answer(p, hold, choice)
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
		p, hold := s.findWaiter(item)
		if !s.tryCommittedValue(p, hold, hold.BlockingTimestamp) {
			return
		}
		s.blockedWaiters.Delete(item)
	}
}

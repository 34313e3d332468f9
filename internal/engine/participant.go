package engine

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/abortcode"
	"github.com/gendry-freight/reprise/internal/memory"
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
)

const (
	effectAdd     = programpb.EffectKind_EFFECT_KIND_ADD
	effectWrite   = programpb.EffectKind_EFFECT_KIND_WRITE
	effectMessage = programpb.EffectKind_EFFECT_KIND_MESSAGE
	effectStart   = programpb.EffectKind_EFFECT_KIND_START
)

// participation is what one transaction holds in this group. Its Number is the transaction's reference.
// It ends only by a COMMIT or ABORT from the home group, never by a timeout.
type participation struct {
	recordHeader
	enginepb.Participation
}

// isDormant holds for a waiter, and for a reservation or lock of a transaction that goes on in another group.
func (p *participation) isDormant(s *State) bool {
	if p.PrepareTimestamp != 0 || len(p.Holds) == 0 {
		return false
	}
	home, _ := splitReference(p.Number)
	last := p.Holds[len(p.Holds)-1]
	return last.Position != 0 || (home != s.group && last.Message == 0)
}

func (*participation) writeIndexes(*State) {}

func (p *participation) removeHold(hold *enginepb.Hold) {
	position := slices.Index(p.Holds, hold)
	p.Holds = slices.Delete(p.Holds, position, position+1)
}

// countGranted returns the number of granted holds of one kind on address, and the sum of their amounts.
func (p *participation) countGranted(kind programpb.OperationKind, address []byte) (count, exclusiveCount uint32, amount int64) {
	for _, hold := range p.Holds {
		if operation := hold.Operation; hold.Position == 0 && operation.Kind == kind && bytes.Equal(operation.Address, address) {
			count++
			amount += operation.Amount
			if operation.Exclusive {
				exclusiveCount++
			}
		}
	}
	return count, exclusiveCount, amount
}

func (s *State) openParticipation(transaction reference) *participation {
	if p := s.participations.modify(transaction); p != nil {
		return p
	}
	return s.participations.create(transaction)
}

func newWaiterItem(p *participation, hold *enginepb.Hold, address []byte) memory.Item {
	return memory.Item{Key: hashAddress(address), Rank: hold.Position, Value: p.Number}
}

// findWaiter resolves an item of one of the waiter sets.
func (s *State) findWaiter(item memory.Item) (*participation, *enginepb.Hold) {
	if p := s.participations.find(item.Value); p != nil {
		for _, hold := range p.Holds {
			if hold.Position == item.Rank {
				return p, hold
			}
		}
	}
	panic(fmt.Sprintf("engine: waiter %d of transaction reference %#x has no hold", item.Rank, item.Value))
}

// answer sends the choice for a hold to the transaction's home group.
func (s *State) answer(p *participation, hold *enginepb.Hold, choice *programpb.Choice) {
	p.modified = true
	choice.Operation = hold.Operation.Id
	home, number := splitReference(p.Number)
	message := s.newGroupMessage(kindAnswer, number)
	message.Choice = choice
	s.send(home, message)
}

func (s *State) handleRequest(transaction reference, operation *programpb.Operation) {
	p := s.openParticipation(transaction)
	hold := &enginepb.Hold{Operation: operation}
	p.Holds = append(p.Holds, hold)
	switch operation.Kind {
	case operationReserve, operationRead:
		s.requestCommittedValue(p, hold)
	case operationLock:
		s.requestLock(p, hold)
	case operationSelect:
		s.requestMessage(p, hold)
	}
}

func (s *State) handleRelease(transaction reference, operationID uint32) {
	p := s.participations.modify(transaction)
	if p == nil {
		return
	}
	for _, hold := range p.Holds {
		if hold.Operation.Id == operationID {
			p.removeHold(hold)
			s.removeWaiter(p, hold)
			s.releaseHold(hold, false)
			return
		}
	}
}

// removeWaiter takes a hold out of its queues if it is waiting.
func (s *State) removeWaiter(p *participation, hold *enginepb.Hold) {
	if hold.Position == 0 {
		return
	}
	switch operation := hold.Operation; operation.Kind {
	case operationReserve, operationRead:
		s.blockedWaiters.Delete(newWaiterItem(p, hold, operation.Address))
	case operationLock:
		s.lockWaiters.Delete(newWaiterItem(p, hold, operation.Address))
	case operationSelect:
		s.removeMessageWaiter(p, hold)
	}
}

// releaseHold gives up a hold that is in no queue, and serves the waiters that it delayed.
func (s *State) releaseHold(hold *enginepb.Hold, committed bool) {
	isGranted := hold.Position == 0
	switch operation := hold.Operation; {
	case operation.Kind == operationLock:
		s.releaseLock(operation, isGranted)
	case operation.Kind == operationReserve && isGranted:
		s.adjustCounterState(operation.Address, -operation.Amount, 0)
	case operation.Kind == operationSelect && isGranted:
		s.releaseMessage(hold.Message, committed)
	}
}

// handlePrepare promises that the effects can be applied: a later COMMIT cannot fail.
func (s *State) handlePrepare(transaction reference, effects []*programpb.Effect) {
	p := s.openParticipation(transaction)
	home, number := splitReference(transaction)
	reply := s.newGroupMessage(kindPrepared, number)
	for _, effect := range effects {
		if reply.Failure = s.checkEffect(p, effect); reply.Failure != nil {
			s.send(home, reply)
			return
		}
	}
	s.root.Clock++
	p.PrepareTimestamp, p.Effects = s.root.Clock, effects
	for _, effect := range effects {
		if effect.Kind == effectAdd && effect.Delta > 0 {
			s.adjustCounterState(effect.Address, 0, effect.Delta)
		}
	}
	p.visitPreparedItems(s.prepared.Insert)
	reply.Timestamp = p.PrepareTimestamp
	s.send(home, reply)
}

func (s *State) checkEffect(p *participation, effect *programpb.Effect) *enginepb.Failure {
	switch effect.Kind {
	case effectAdd:
		return s.checkCounterChange(p, effect)
	case effectWrite:
		if _, exclusiveCount, _ := p.countGranted(operationLock, effect.Address); exclusiveCount == 0 {
			return newFailure(abortcode.InvalidArgument, "the write to %s has no exclusive lock", describeAddress(effect.Address))
		}
	case effectMessage, effectStart:
	default:
		return newFailure(abortcode.InvalidArgument, "an effect has the unknown kind %d", effect.Kind)
	}
	return nil
}

// visitPreparedItems visits the items that a prepared participation has in State.prepared: one for each
// address whose value or free amount its outcome can change.
func (p *participation) visitPreparedItems(visit func(memory.Item)) {
	visitAddress := func(address []byte) {
		visit(memory.Item{Key: hashAddress(address), Rank: uint64(p.PrepareTimestamp), Value: p.Number})
	}
	for _, effect := range p.Effects {
		if effect.Kind == effectAdd || effect.Kind == effectWrite {
			visitAddress(effect.Address)
		}
	}
	for _, hold := range p.Holds {
		// A reservation is usually followed by a change of the same counter, which is often one of the first effects.
		isVisited := func(effect *programpb.Effect) bool { return bytes.Equal(effect.Address, hold.Operation.Address) }
		if hold.Operation.Kind == operationReserve && !slices.ContainsFunc(p.Effects[:min(4, len(p.Effects))], isVisited) {
			visitAddress(hold.Operation.Address)
		}
	}
}

func (s *State) handleCommit(transaction reference, timestamp int64) {
	p := s.participations.modify(transaction)
	if p == nil || p.PrepareTimestamp == 0 {
		panic(fmt.Sprintf("engine: transaction reference %#x commits at %d without having prepared", transaction, timestamp))
	}
	s.root.Clock = max(s.root.Clock, timestamp)
	for _, effect := range p.Effects {
		switch effect.Kind {
		case effectAdd, effectWrite:
			s.commitChange(Change{Address: effect.Address, Timestamp: timestamp, Delta: effect.Delta, Value: effect.Value})
		case effectMessage:
			s.acceptMessage(&enginepb.MessageContent{
				Address: effect.Address, Id: effect.Id, Sender: effect.Sender, Payload: effect.Value, Attributes: effect.Attributes,
			}, effect.Duration, effect.Consumers)
		case effectStart:
			s.scheduleStart(&enginepb.Start{Id: effect.Id, Program: effect.Program, Input: effect.Value, Duration: effect.Duration})
		}
	}
	s.endParticipation(p, true)
}

func (s *State) handleAbort(transaction reference) {
	if p := s.participations.modify(transaction); p != nil {
		s.endParticipation(p, false)
	}
	home, number := splitReference(transaction)
	s.send(home, s.newGroupMessage(kindAborted, number))
}

func (s *State) endParticipation(p *participation, committed bool) {
	// The waiters go first, so that nothing released below is granted to this transaction again.
	for _, hold := range p.Holds {
		s.removeWaiter(p, hold)
	}
	p.deleted = true
	for _, hold := range p.Holds {
		s.releaseHold(hold, committed)
	}
	if p.PrepareTimestamp == 0 {
		return
	}
	for _, effect := range p.Effects {
		if effect.Kind == effectAdd && effect.Delta > 0 {
			s.adjustCounterState(effect.Address, 0, -effect.Delta)
		}
	}
	p.visitPreparedItems(func(item memory.Item) {
		s.prepared.Delete(item)
		s.resumeBlockedWaiters(item.Key)
	})
}

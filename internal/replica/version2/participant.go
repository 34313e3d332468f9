package version2

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const (
	effectAdd     = programpb.EffectKind_EFFECT_KIND_ADD
	effectWrite   = programpb.EffectKind_EFFECT_KIND_WRITE
	effectMessage = programpb.EffectKind_EFFECT_KIND_MESSAGE
	effectStart   = programpb.EffectKind_EFFECT_KIND_START
)

func (s *State) openParticipation(transaction reference) *participation {
	if p := s.participations.findRecord(transaction); p != nil {
		return p
	}
	return s.participations.createRecord(transaction)
}

func newWaiterItem(p *participation, h *hold, address []byte) memory.Item {
	return memory.Item{Key: hashAddress(address), Rank: h.position, Value: p.Number}
}

// findWaiter resolves an item of one of the waiter sets.
func (s *State) findWaiter(item memory.Item) (*participation, *hold) {
	if p := s.participations.findRecord(item.Value); p != nil {
		for _, h := range p.holds {
			if h.position == item.Rank {
				return p, h
			}
		}
	}
	panic(fmt.Sprintf("version2: waiter %d of transaction reference %#x has no hold", item.Rank, item.Value))
}

// answerHold sends the choice for a hold to the transaction's home group.
func (s *State) answerHold(p *participation, h *hold, choice *programpb.Choice) {
	choice.Operation = h.id
	home, number := splitReference(p.Number)
	message := newGroupMessage(kindAnswer, number)
	message.choice = choice
	s.sendMessage(home, message)
}

func (s *State) handleRequest(transaction reference, requested *request) {
	p := s.openParticipation(transaction)
	h := p.addHold()
	h.request = *requested
	switch h.kind {
	case operationReserve, operationRead:
		s.requestCommittedValue(p, h)
	case operationLock:
		s.requestLock(p, h)
	case operationSelect:
		s.requestMessage(p, h)
	}
}

func (s *State) handleRelease(transaction reference, operationID uint32) {
	p := s.participations.findRecord(transaction)
	if p == nil {
		return
	}
	for _, h := range p.holds {
		if h.id == operationID {
			p.removeHold(h)
			s.removeWaiter(p, h)
			s.releaseHold(h, false)
			return
		}
	}
}

// removeWaiter takes a hold out of its queues if it is waiting.
func (s *State) removeWaiter(p *participation, h *hold) {
	if h.position == 0 {
		return
	}
	switch h.kind {
	case operationReserve, operationRead:
		s.blockedWaiters.Delete(newWaiterItem(p, h, h.address))
	case operationLock:
		s.lockWaiters.Delete(newWaiterItem(p, h, h.address))
	case operationSelect:
		s.removeMessageWaiter(p, h)
	}
}

// releaseHold gives up a hold that is in no queue, and serves the waiters that it delayed.
func (s *State) releaseHold(h *hold, committed bool) {
	isGranted := h.position == 0
	switch {
	case h.kind == operationLock:
		s.releaseLock(h, isGranted)
	case h.kind == operationReserve && isGranted:
		s.addAmounts(h.address, -h.amount, 0)
	case h.kind == operationSelect && isGranted:
		s.releaseMessage(h.message, committed)
	}
}

// handlePrepare promises that the effects can be applied: a later COMMIT cannot fail.
func (s *State) handlePrepare(transaction reference, effects []effect) {
	p := s.openParticipation(transaction)
	home, number := splitReference(transaction)
	reply := newGroupMessage(kindPrepared, number)
	for _, e := range effects {
		reply.failure = s.checkEffect(p, &e)
		if reply.failure != nil {
			s.sendMessage(home, reply)
			return
		}
	}
	s.root.Clock++
	p.prepareTimestamp, p.effects = s.root.Clock, append(p.effects[:0], effects...)
	for _, e := range effects {
		if e.kind == effectAdd && e.delta > 0 {
			s.addAmounts(e.address, 0, e.delta)
		}
	}
	p.visitPreparedItems(s.prepared.Insert)
	reply.timestamp = p.prepareTimestamp
	s.sendMessage(home, reply)
}

func (s *State) checkEffect(p *participation, e *effect) *version2pb.Failure {
	switch e.kind {
	case effectAdd:
		return s.checkCounterChange(p, e)
	case effectWrite:
		if _, exclusiveCount, _ := p.countGranted(operationLock, e.address); exclusiveCount == 0 {
			return newFailure(abortcode.InvalidArgument,
				"the write to %s has no exclusive lock", describeAddress(e.address))
		}
	case effectMessage, effectStart:
	default:
		return newFailure(abortcode.InvalidArgument, "an effect has the unknown kind %d", e.kind)
	}
	return nil
}

// visitPreparedItems visits the items that a prepared participation has in State.prepared: one for each
// address whose value or free amount its outcome can change.
func (p *participation) visitPreparedItems(visit func(memory.Item)) {
	visitAddress := func(address []byte) {
		visit(memory.Item{Key: hashAddress(address), Rank: uint64(p.prepareTimestamp), Value: p.Number})
	}
	for _, e := range p.effects {
		if e.kind == effectAdd || e.kind == effectWrite {
			visitAddress(e.address)
		}
	}
	for _, h := range p.holds {
		// A reservation is usually followed by a change of the same counter, which is often one of the first effects.
		isVisited := func(e effect) bool { return bytes.Equal(e.address, h.address) }
		if h.kind == operationReserve && !slices.ContainsFunc(p.effects[:min(4, len(p.effects))], isVisited) {
			visitAddress(h.address)
		}
	}
}

func (s *State) handleCommit(transaction reference, timestamp int64) {
	p := s.participations.findRecord(transaction)
	if p == nil || p.prepareTimestamp == 0 {
		panic(fmt.Sprintf("version2: transaction reference %#x commits at %d without having prepared",
			transaction, timestamp))
	}
	s.root.Clock = max(s.root.Clock, timestamp)
	for _, e := range p.effects {
		if e.kind == effectAdd {
			s.commitChange(e.address, e.delta, nil)
			continue
		}
		switch details := e.decodeDetails(); e.kind {
		case effectWrite:
			s.commitChange(e.address, 0, details.Value)
		case effectMessage:
			s.acceptMessage(&version2pb.MessageContent{
				Address: e.address, Id: details.Id, Sender: details.Sender,
				Payload: details.Value, Attributes: details.Attributes,
			}, details.Duration, details.Consumers)
		case effectStart:
			s.scheduleStart(&version2pb.Start{
				Id: details.Id, Program: details.Program, Input: details.Value, Duration: details.Duration,
			})
		}
	}
	s.endParticipation(p, true)
}

func (s *State) handleAbort(transaction reference) {
	if p := s.participations.findRecord(transaction); p != nil {
		s.endParticipation(p, false)
	}
	home, number := splitReference(transaction)
	s.sendMessage(home, newGroupMessage(kindAborted, number))
}

func (s *State) endParticipation(p *participation, committed bool) {
	// The waiters go first, so that nothing released below is granted to this transaction again.
	for _, h := range p.holds {
		s.removeWaiter(p, h)
	}
	p.deleted = true
	for _, h := range p.holds {
		s.releaseHold(h, committed)
	}
	if p.prepareTimestamp == 0 {
		return
	}
	for _, e := range p.effects {
		if e.kind == effectAdd && e.delta > 0 {
			s.addAmounts(e.address, 0, -e.delta)
		}
	}
	p.visitPreparedItems(func(item memory.Item) {
		s.prepared.Delete(item)
		s.resumeBlockedWaiters(item.Key)
	})
}

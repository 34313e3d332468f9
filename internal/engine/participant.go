package engine

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/memory"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
)

const (
	effectAdd     = programpb.EffectKind_EFFECT_KIND_ADD
	effectWrite   = programpb.EffectKind_EFFECT_KIND_WRITE
	effectMessage = programpb.EffectKind_EFFECT_KIND_MESSAGE
	effectStart   = programpb.EffectKind_EFFECT_KIND_START
)

func (s *State) openParticipation(transaction reference) *participation {
	if p := s.participations.modifyRecord(transaction); p != nil {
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
	panic(fmt.Sprintf("engine: waiter %d of transaction reference %#x has no hold", item.Rank, item.Value))
}

// answerHold sends the choice for a hold to the transaction's home group.
func (s *State) answerHold(p *participation, h *hold, choice *programpb.Choice) {
	p.modified = true
	choice.Operation = h.id
	home, number := splitReference(p.Number)
	message := s.newGroupMessage(kindAnswer, number)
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
	p := s.participations.modifyRecord(transaction)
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
		s.counters.addAmounts(h.address, -h.amount, 0)
	case h.kind == operationSelect && isGranted:
		s.releaseMessage(h.message, committed)
	}
}

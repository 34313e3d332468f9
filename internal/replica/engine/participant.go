package engine

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

const (
	effectAdd     = programpb.EffectKind_EFFECT_KIND_ADD
	effectWrite   = programpb.EffectKind_EFFECT_KIND_WRITE
	effectMessage = programpb.EffectKind_EFFECT_KIND_MESSAGE
	effectStart   = programpb.EffectKind_EFFECT_KIND_START
)

func (s *State) modifyOrCreateParticipation(transaction reference) *participation {
	if p := s.participations.modifyRecord(transaction); p != nil {
		return p
	}
	return s.participations.createRecord(transaction)
}

func (s *State) newWaiterItem(p *participation, h *hold, address []byte) memory.Item {
	return memory.Item{Key: s.hashAddress(address), Rank: h.position, Value: p.Number}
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

// modifyHold returns the hold of an operation. h is nil if there is none.
func (s *State) modifyHold(transaction reference, operationID uint32) (p *participation, h *hold) {
	p = s.participations.modifyRecord(transaction)
	if p == nil {
		return nil, nil
	}
	for _, h := range p.holds {
		if h.id == operationID {
			return p, h
		}
	}
	return p, nil
}

// answerHold sends the choice for a hold to the transaction's home group. answerTime is from getAnswerTime, or zero.
func (s *State) answerHold(p *participation, h *hold, choice *programpb.Choice, answerTime int64) {
	p.modified = true
	choice.Operation = h.id
	home, number := splitReference(p.Number)
	message := s.newGroupMessage(kindAnswer, number)
	message.choice, message.timestamp = choice, answerTime
	s.sendMessage(home, message)
}

func (s *State) handleRequest(transaction reference, requested *request, timeoutTime int64) {
	p := s.modifyOrCreateParticipation(transaction)
	h := p.addHold()
	h.request, h.timeoutTime = *requested, timeoutTime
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
	p, h := s.modifyHold(transaction, operationID)
	if h == nil {
		return
	}
	p.removeHold(h)
	s.removeWaiter(p, h)
	s.releaseHold(p, h, false)
	if h.message == 0 || !s.hasOrdering() {
		return
	}
	// The hold has kept the transaction's other waiters from the message, so a wake-up may have passed them.
	if m := s.messages.modifyRecord(h.message); m != nil && m.Listed && (h.isRejected || m.Waking) {
		s.startWakeUp(m)
	}
}

// removeWaiter takes a hold out of its queues if it is waiting.
func (s *State) removeWaiter(p *participation, h *hold) {
	if h.position == 0 {
		return
	}
	switch h.kind {
	case operationReserve, operationRead:
		s.blockedWaiters.Delete(s.newWaiterItem(p, h, h.address))
	case operationLock:
		s.lockWaiters.Delete(s.newWaiterItem(p, h, h.address))
	case operationSelect:
		s.removeMessageWaiter(p, h)
	}
}

// releaseHold gives up a hold that is in no queue, and serves the waiters that it delayed.
func (s *State) releaseHold(p *participation, h *hold, committed bool) {
	isGranted := h.position == 0
	switch {
	case h.kind == operationLock:
		s.releaseLock(p, h, isGranted)
	case h.kind == operationReserve && isGranted:
		s.counters.addAmounts(h.address, -h.amount, 0)
	case h.kind == operationSelect && isGranted && !h.isRejected:
		s.releaseMessage(h.message, committed)
	}
}

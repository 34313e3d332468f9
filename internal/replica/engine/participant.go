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

// findParticipation returns what a transaction of any group holds in this one, or nil.
func (s *State) findParticipation(transaction reference) *participation {
	if home, number := splitReference(transaction); home == s.group {
		if t := s.transactions.findRecord(number); t != nil {
			return &t.local
		}
	} else if p := s.participations.findRecord(transaction); p != nil {
		return &p.participation
	}
	return nil
}

// modifyParticipation is findParticipation for writing.
func (s *State) modifyParticipation(transaction reference) *participation {
	p := s.findParticipation(transaction)
	if p != nil {
		p.record.modified = true
	}
	return p
}

// modifyOrCreateParticipation is for a transaction of another group.
func (s *State) modifyOrCreateParticipation(transaction reference) *participation {
	if p := s.modifyParticipation(transaction); p != nil {
		return p
	}
	return &s.participations.createRecord(transaction).participation
}

func (s *State) newWaiterItem(p *participation, h *hold) memory.Item {
	return memory.Item{Key: s.hashAddress(h.address), Rank: h.position, Value: p.getReference()}
}

// findWaiter resolves an item of one of the waiter sets.
func (s *State) findWaiter(item memory.Item) (*participation, *hold) {
	if p := s.findParticipation(item.Value); p != nil {
		if h := p.findWaitingHold(item.Rank); h != nil {
			return p, h
		}
	}
	panic(fmt.Sprintf("engine: waiter %d of transaction reference %#x has no hold", item.Rank, item.Value))
}

// answerHold passes the choice for a hold to its transaction. sequence is from getAnswerSequence, or zero.
func (s *State) answerHold(p *participation, h *hold, choice *programpb.Choice, sequence uint64) {
	p.record.modified, choice.Operation = true, h.id
	isDeferred := !s.takeAnswerBytes(p, choice)
	var flags uint32
	if h.message != 0 {
		flags = uint32(encodeFlag(tentativeAnswer, h.needsConfirmation()) | encodeFlag(withdrawableAnswer, h.isWithdrawable()))
	}
	if p.transaction != nil && !isDeferred {
		s.localQueue.answers = append(s.localQueue.answers, localAnswer{p.transaction, choice, flags, sequence})
		return
	}
	message := s.newGroupMessage(kindAnswer, p.number)
	message.choice, message.operationID, message.sequence = choice, flags, sequence
	if isDeferred {
		s.deferAnswer(p.home, message)
	} else {
		s.sendMessage(p.home, message)
	}
}

// handleRequest creates a hold. It becomes part of p when it starts to wait or is granted. Here and in the
// functions for messages, cases are the decoded ones of the request.
func (s *State) handleRequest(p *participation, requested *request, cases []selectCase, timeout dueTime, deadlineTime int64) {
	if s.IsKeyQuarantined(requested.address) {
		s.returnQuarantinedRequest(p, *requested, timeout)
		return
	}
	h := p.allocateHold()
	h.request = *requested
	if !h.isWait() {
		s.requestCommittedValue(p, h)
		return
	}
	h.timeoutTime, h.deadlineTime = timeout.time, deadlineTime
	if h.kind == operationLock {
		s.requestLock(p, h)
	} else {
		s.requestMessage(p, h, cases)
	}
	if h.position != 0 && p.findWaitingHold(h.position) != nil {
		s.startWaitTimers(p, h, timeout.monotonicTime)
	}
}

// handleRelease gives up the hold of an operation, if there is one. p may be nil.
func (s *State) handleRelease(p *participation, operationID uint32) {
	if h := p.findHold(operationID); h != nil {
		s.removeHold(p, h)
	}
}

func (s *State) removeHold(p *participation, h *hold) {
	p.removeHold(h)
	s.removeWaiter(p, h)
	s.releaseHold(p, h, false)
	if h.isReservation() && s.mayCoverWaiters() {
		s.resumeBlockedWaiters(s.newContinuation(timerBlockedWaiters, h.address))
	}
	if h.message == 0 {
		return
	}
	s.scans.invalidateRanges(h.message)
	// The hold has kept the transaction's other waiters from the message, so a wake-up may have passed them.
	if m := s.messages.modifyRecord(h.message); m != nil && m.Listed && (h.isRejected || m.Waking) {
		s.startWakeUp(m)
	}
}

// getKeyWaiters returns the queues of the kind of a RESERVE, READ or LOCK.
func (s *State) getKeyWaiters(h *hold) *memory.Set {
	if h.kind == operationLock {
		return &s.lockWaiters
	}
	if h.blockingTimestamp == noBlockingTimestamp {
		return &s.undecidedWaiters
	}
	return &s.blockedWaiters
}

// addKeyWaiter queues a RESERVE, READ or LOCK. The entry that answers it may not name its address, so the account is
// retained.
func (s *State) addKeyWaiter(p *participation, h *hold) {
	s.getKeyWaiters(h).Insert(s.newWaiterItem(p, h))
	s.updateUndecidedAmount(h, (*memory.Set).Insert)
	s.accounts.getAccount(h.address).retain()
}

// removeWaiter takes a hold out of its queues if it is waiting.
func (s *State) removeWaiter(p *participation, h *hold) {
	switch {
	case h.position == 0:
	case h.kind == operationSelect:
		s.removeMessageWaiter(p, h, s.scratch.decodeCases(&h.request))
	default:
		s.getKeyWaiters(h).Delete(s.newWaiterItem(p, h))
		s.stopWaitTimers(p, h)
		s.updateUndecidedAmount(h, (*memory.Set).Delete)
		s.indexes.updateBlockedAmount(h, (*memory.Set).Delete)
		s.accounts.getAccount(h.address).release()
	}
}

// releaseHold gives up a hold that is in no queue, and serves the waiters that it delayed.
func (s *State) releaseHold(p *participation, h *hold, committed bool) {
	isGranted := h.position == 0
	switch {
	case h.kind == operationLock:
		s.releaseLock(p, h, isGranted)
	case h.isReservation():
		s.accounts.getAccount(h.address).reserved -= h.amount
	case h.kind == operationSelect && isGranted && !h.isRejected:
		s.releaseMessage(p, h, committed)
	}
}

// releaseHolds ends everything that p holds or waits for. It leaves the list of holds as it is.
func (s *State) releaseHolds(p *participation, committed bool) {
	// The waiters go first, so that nothing released below is granted to this transaction again.
	for _, h := range p.holds {
		s.removeWaiter(p, h)
	}
	for _, h := range p.holds {
		s.releaseHold(p, h, committed)
	}
}

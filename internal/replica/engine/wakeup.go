package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// wakeUpQuantum is the number of waiters that a wake-up visits in one turn. The first turn is part of
// the message's own entry. The others are paid from the entries' wake budgets, in rotation, so that a
// small wake-up does not wait for a large one.
const wakeUpQuantum = 32

// startWakeUp offers a channel message or a publication's copy to the waiters of its key, in their order.
func (s *State) startWakeUp(m *storedMessage) {
	switch {
	case m.isCopy():
		m.Waking = true
		s.runWakeUpTurn(m, 0)
	default:
		s.startMatching(m)
	}
}

// wakeUpStatus is the result of visitWaiters.
type wakeUpStatus uint8

const (
	wakeUpComplete wakeUpStatus = iota
	wakeUpUnfinished
	// wakeUpStalled means that the next waiter can receive the message, but may get an earlier one.
	wakeUpStalled
)

// runWakeUpTurn visits waiters from position on and returns how many. It queues the next turn if needed.
func (s *State) runWakeUpTurn(m *storedMessage, position uint64) (visitCount int) {
	position, visitCount, status := s.visitWaiters(m, position, wakeUpQuantum)
	if status == wakeUpComplete {
		s.endWakeUp(m)
	} else {
		s.queueTurn(m.Number, position)
	}
	return visitCount
}

// visitWaiters offers m to at most visitLimit waiters from position on.
func (s *State) visitWaiters(
	m *storedMessage, position uint64, visitLimit int,
) (nextPosition uint64, visitCount int, status wakeUpStatus) {
	addressHash := s.hashAddress(m.Content.Address)
	if m.isCopy() {
		s.prefetchWaiters(addressHash, m.Content, position)
	}
	for m.isCopy() || m.RemainingCount > 0 {
		item, exists := s.indexes.waiters.seekCandidate(addressHash, m.Content, position)
		// A waiter that came after a copy has already found it in the index.
		if !exists || (m.isCopy() && item.Rank > m.Number) {
			break
		}
		if visitCount == visitLimit {
			return position, visitCount, wakeUpUnfinished
		}
		visitCount++
		position = item.Rank + 1
		if isStalled := s.offerMessage(m, item); isStalled {
			return item.Rank, visitCount, wakeUpStalled
		}
	}
	return position, visitCount, wakeUpComplete
}

func (s *State) queueTurn(message, position uint64) {
	s.wakeUps.Insert(memory.Item{Key: s.takeSequence(), Rank: message, Value: position})
}

func (s *State) endWakeUp(m *storedMessage) {
	m.Waking, m.modified = false, true
	s.updateMessageIndex(m)
}

func (s *State) offerMessage(m *storedMessage, waiter memory.Item) (isStalled bool) {
	p, h := s.findWaiter(waiter)
	cases := s.scratch.decodeCases(&h.request)
	if !m.isCopy() {
		return s.offerChannelMessage(m, p, h, cases)
	}
	s.offerCopy(m, p, h, cases)
	return false
}

func (s *State) offerCopy(m *storedMessage, p *participation, h *hold, cases []selectCase) {
	if h.isScanning() {
		p.rewindScan(h, cases, m)
		return
	}
	if !slices.ContainsFunc(cases, func(c selectCase) bool { return matchesCase(m.Content, &c) }) {
		return
	}
	// An earlier publication whose wake-up has not reached this waiter takes precedence.
	switch earliest, caseIndex, isComplete := s.findEarliestOnAddress(p, h, cases, m.Content.Address); {
	case !isComplete:
		s.startScan(p, h, cases)
	case earliest == nil:
	case earliest.IsPrepared:
		s.blockedReceivers.Insert(memory.Item{Key: s.getCaseKey(&cases[caseIndex]), Rank: h.position, Value: p.getReference()})
	default:
		s.grantMessage(p, h, cases, caseIndex, earliest)
	}
}

func (s *State) continueWakeUps(budget int) {
	for budget > 0 {
		turn, exists := s.wakeUps.Seek(memory.Item{})
		if !exists {
			return
		}
		s.wakeUps.Delete(turn)
		budget--
		if turn.Rank&keyTurnFlag != 0 {
			budget -= s.runKeyTurn(turn)
		} else if m := s.messages.findRecord(turn.Rank); m != nil { // A copy is deleted with its subscription.
			budget -= s.runWakeUpTurn(m, turn.Value)
		}
		s.finishCommand()
	}
}

// HasWakeUps reports whether a wake-up, a scanning waiter or a deferred answer waits for an entry.
func (s *State) HasWakeUps() bool {
	return s.wakeUps.GetCount()+s.scanningWaiters.GetCount() > 0 || s.hasDeliverableAnswers()
}

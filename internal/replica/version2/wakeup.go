package version2

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// wakeUpQuantum is the number of waiters that a wake-up visits in one turn. The first turn is part of
// the message's own entry. The others are paid from the entries' wake budgets, in rotation, so that a
// small wake-up does not wait for a large one.
const wakeUpQuantum = 32

// startWakeUp offers a channel message or a publication's copy to the waiters of its key, in their order.
// A channel message is not listed meanwhile, so a new waiter cannot overtake an older one.
func (s *State) startWakeUp(m *storedMessage) {
	m.Waking = true
	s.runWakeUpTurn(m, 0)
}

// runWakeUpTurn visits waiters from position on and returns how many. It queues the next turn if needed.
func (s *State) runWakeUpTurn(m *storedMessage, position uint64) (visitCount int) {
	addressHash := hashAddress(m.Content.Address)
	for m.isCopy() || m.RemainingCount > 0 {
		item, exists := s.messageWaiters.SeekKey(addressHash, position)
		// A waiter that came after a copy has already found it in the index.
		if !exists || (m.isCopy() && item.Rank > m.Number) {
			break
		}
		if visitCount == wakeUpQuantum {
			s.wakeUps.Insert(memory.Item{Key: s.takeSequence(), Rank: m.Number, Value: position})
			return visitCount
		}
		visitCount++
		position = item.Rank + 1
		s.offerMessage(m, item)
	}
	m.Waking = false
	s.settleMessage(m)
	return visitCount
}

func (s *State) offerMessage(m *storedMessage, waiter memory.Item) {
	p, h := s.findWaiter(waiter)
	for c := range h.visitCases {
		if !bytes.Equal(c.address, m.Content.Address) {
			continue
		}
		if m.isCopy() {
			// An earlier publication whose wake-up has not reached this waiter takes precedence.
			if earliest := s.findMessage(p, h, &c); earliest != nil {
				s.grantMessage(p, h, &c, earliest)
				return
			}
		} else if s.canReceive(p, h, &c, m) {
			s.grantMessage(p, h, &c, m)
			return
		}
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
		// A copy is deleted with its subscription.
		if m := s.messages.findRecord(turn.Rank); m != nil {
			budget -= s.runWakeUpTurn(m, turn.Value)
			s.drainLocalQueue()
		}
	}
}

package engine

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// Before format version 4, the wake-ups of one channel key run in the order of their messages. Otherwise a later message
// could reach a waiter that an earlier one has not yet visited. State.wakingMessages is the queue, by address hash.
//
// Invariants:
//
//  1. A queued message is listed and has Waking set.
//  2. State.wakeUps has a turn for the first message of each queue.
//  3. A waiter takes no message at or behind the first of the queue by itself, because earlier waiters may not have
//     been offered it. It is deferred instead, and the wake-up passes from each listed message to the next for as
//     long as a deferred waiter remains.

func (s *State) findFirstWaking(addressHash uint64) (first memory.Item, exists bool) {
	if s.wakingMessages.GetCount() == 0 {
		return first, false
	}
	return s.wakingMessages.SeekKey(addressHash, 0)
}

func (s *State) startChannelWakeUp(m *storedMessage) {
	addressHash := s.hashAddress(m.Content.Address)
	if _, hasQueue := s.findFirstWaking(addressHash); hasQueue {
		// Each message pays for one turn, so that a queue drains however fast messages arrive.
		s.queueMessage(m, 0)
		s.runChannelTurn(addressHash)
		return
	}
	// Most wake-ups end in their first turn, and then need no index.
	position, _, status := s.visitWaiters(m, 0, wakeUpQuantum)
	if status == wakeUpComplete {
		s.endWakeUp(m)
		return
	}
	s.queueMessage(m, position)
	s.queueTurn(m.Number, 0)
}

// queueMessage makes sure that m is offered to the waiters from position on.
func (s *State) queueMessage(m *storedMessage, position uint64) {
	addressHash := s.hashAddress(m.Content.Address)
	if queued, exists := s.wakingMessages.SeekKey(addressHash, m.Number); exists && queued.Rank == m.Number {
		s.wakingMessages.Delete(queued)
		position = min(position, queued.Value)
	}
	s.wakingMessages.Insert(memory.Item{Key: addressHash, Rank: m.Number, Value: position})
	m.Waking, m.modified = true, true
	s.setListed(m, true)
}

// runChannelTurn advances a queue by wakeUpQuantum, and returns the number of waiters and messages that it visited.
func (s *State) runChannelTurn(addressHash uint64) (visitCount int) {
	for {
		first, exists := s.findFirstWaking(addressHash)
		if !exists {
			return visitCount
		}
		if visitCount >= wakeUpQuantum {
			s.queueTurn(first.Rank, 0)
			return visitCount
		}
		m := s.messages.modifyRecord(first.Rank)
		s.wakingMessages.Delete(first)
		position, waiterCount, status := s.visitWaiters(m, first.Value, wakeUpQuantum-visitCount)
		visitCount += waiterCount + 1
		if status == wakeUpComplete {
			s.passDeferredWaiters(m, addressHash)
			s.endWakeUp(m)
		} else {
			s.queueMessage(m, position)
		}
	}
}

// findPrecedingWakeUp returns the first message of the queue of m, unless m precedes it.
func (s *State) findPrecedingWakeUp(m *storedMessage) *storedMessage {
	first, exists := s.findFirstWaking(s.hashAddress(m.Content.Address))
	if !exists || m.isCopy() || m.Number < first.Rank {
		return nil
	}
	return s.messages.findRecord(first.Rank)
}

func (m *storedMessage) deferWaiter(position uint64) {
	m.FirstDeferredPosition, m.modified = min(position, cmp.Or(m.FirstDeferredPosition, position)), true
}

// passDeferredWaiters queues the listed message that follows m, if a waiter that m has deferred may remain.
func (s *State) passDeferredWaiters(m *storedMessage, addressHash uint64) {
	if m.FirstDeferredPosition == 0 {
		return
	}
	waiter, hasWaiter := s.indexes.waiters.byAddress.SeekKey(addressHash, m.FirstDeferredPosition)
	if !hasWaiter {
		return
	}
	item, exists := s.indexes.messages.originals.SeekKey(addressHash, m.Number+1)
	for ; exists; item, exists = s.indexes.messages.originals.SeekKey(addressHash, item.Rank+1) {
		// A retained publication with the same address hash is in the same index.
		if next := s.messages.findRecord(item.Value); !isTopic(next.Content.Address) {
			next.deferWaiter(waiter.Rank)
			s.queueMessage(next, waiter.Rank)
			return
		}
	}
}

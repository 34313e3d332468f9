package engine

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// This file has the queries by which a leader admits messages and cancellations. Apply uses none of them.

// GetBufferedBytes returns the approximate size of the listed messages of sender.
func (s *State) GetBufferedBytes(sender string) int {
	return s.indexes.messages.bytesBySender[xxh3.HashString(sender)]
}

// HasMatchingWaiter reports whether content passes the filter of one of the first candidates among its key's waiters.
func (s *State) HasMatchingWaiter(content *enginepb.MessageContent) bool {
	addressHash, position := s.hashAddress(content.Address), uint64(0)
	for range wakeUpQuantum {
		waiter, exists := s.indexes.waiters.seekCandidate(addressHash, content, position)
		if !exists {
			break
		}
		_, h := s.findWaiter(waiter)
		for c := range h.visitCases {
			if matchesCase(content, &c) {
				return true
			}
		}
		position = waiter.Rank + 1
	}
	return false
}

// ListSubscribedGroups returns the groups that subscribe to the topic key at address.
func (s *State) ListSubscribedGroups(address []byte) (groups []int) {
	var list enginepb.Subscribers
	loadRecord(&s.subscribers, address, &list)
	for _, subscriber := range list.Subscribers {
		groups = append(groups, int(subscriber.Group))
	}
	return groups
}

// WakeUpSet holds the address hashes of the keys with an unfinished wake-up.
type WakeUpSet map[uint64]bool

// ListWakeUps returns the argument of AwaitsWakeUp for the present state.
func (s *State) ListWakeUps() WakeUpSet {
	wakeUps := WakeUpSet{}
	for turn, exists := s.wakeUps.Seek(memory.Item{}); exists; turn, exists = s.wakeUps.Seek(getSuccessor(turn)) {
		if turn.Rank&keyTurnFlag != 0 {
			wakeUps[turn.Value] = true
		} else if m := s.messages.findRecord(turn.Rank); m != nil {
			wakeUps[s.hashAddress(m.Content.Address)] = true
		}
	}
	return wakeUps
}

// AwaitsWakeUp reports whether this group has accepted a message that it may still offer to a waiting operation of t.
func (s *State) AwaitsWakeUp(t *Transaction, wakeUps WakeUpSet) bool {
	return slices.ContainsFunc(t.local.holds, func(h *hold) bool {
		if h.kind != operationSelect || h.position == 0 {
			return false
		}
		for c := range h.visitCases {
			if wakeUps[s.hashAddress(c.address)] {
				return true
			}
		}
		return h.isScanning()
	})
}

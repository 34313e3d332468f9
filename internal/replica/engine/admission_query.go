package engine

import (
	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// This file has the queries by which a leader admits messages. Apply uses none of them.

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

package engine

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// retentionInterval is the time between two checks of an expired message.
const retentionInterval = time.Second

// retainMessage reports whether the expired message m must stay listed for a wait that began within its TTL, but that a
// fence, a scan or another group delays. It then schedules the next check.
func (s *State) retainMessage(m *storedMessage) bool {
	if !s.hasEarlierWaiter(m) && !s.awaitsSubscriber(m) {
		return false
	}
	// The due time is rounded, so that repeated calls set one timer.
	interval := retentionInterval.Microseconds()
	s.timers.Insert(newTimer((s.getTimerTime()/interval+1)*interval, timerRetention, 0, m.Number))
	s.setRetention(m, &enginepb.MessageRetention{Cause: retainedByWait})
	return true
}

// hasEarlierWaiter reports whether a wait that began within the TTL of m may still receive it.
func (s *State) hasEarlierWaiter(m *storedMessage) bool {
	addressHash, position := s.hashAddress(m.Content.Address), uint64(0)
	for range wakeUpQuantum {
		item, exists := s.indexes.waiters.seekCandidate(addressHash, m.Content, position)
		if !exists {
			return false
		}
		// The waiters are in the order of their starts.
		p, h := s.findWaiter(item)
		if !s.isWithinTTL(h, m) {
			return false
		}
		for c := range h.visitCases {
			if s.canReceive(p, h, &c, m) && uint64(c.afterSequence) < m.getSequence() {
				return true
			}
		}
		position = item.Rank + 1
	}
	return hasKey(&s.blockedReceivers, addressHash) || hasKey(&s.scannedAddresses, addressHash)
}

// awaitsSubscriber reports whether m is a publication that a subscriber has still to catch up with.
func (s *State) awaitsSubscriber(m *storedMessage) bool {
	var list enginepb.Subscribers
	return !m.isCopy() && loadRecord(&s.subscribers, m.Content.Address, &list) &&
		slices.ContainsFunc(list.Subscribers, func(subscriber *enginepb.Subscriber) bool {
			return !hasReachedPublication(subscriber, m)
		})
}

// checkRetention is called when a timerRetention has fired.
func (s *State) checkRetention(sequence uint64) {
	if m := s.messages.modifyRecord(sequence); m != nil {
		s.updateMessageIndex(m)
	}
}

package engine

import "github.com/gendry-freight/reprise/internal/replica/memory"

// The items of State.retained accumulate during an outage or a long transaction. Before they would cause a refusal, the
// leader sets Entry.eviction_bytes, and the oldest are deleted. A wait that needs one of them then misses it.

// minEvictionAge protects the items whose barrier has been unanswered for less than retentionInterval.
const minEvictionAge = 2 * retentionInterval

// retainedOverheadBytes estimates the size of a lock interval, and that of a message without its content.
const retainedOverheadBytes = 64

// evictRetained frees about byteCount bytes, or as many as the work budget allows.
func (s *State) evictRetained(byteCount int) {
	if s.root.Restoration.GetHoldsTimers() {
		return
	}
	// The eviction has a budget of its own, because the commands of a busy group can use all of the entry's.
	for count := 0; byteCount > 0 && count < s.workBudget; count++ {
		item, exists := s.findEvictableItem()
		if !exists {
			return
		}
		s.retained.Delete(item)
		if item.Key == retainedLock {
			s.deleteLockInterval(item.Value)
			byteCount -= retainedOverheadBytes
		} else if m := s.messages.modifyRecord(item.Value); m != nil {
			byteCount -= s.evictMessage(m, item.Key)
		}
		s.finishCommand()
	}
}

// findEvictableItem prefers a lock interval, whose loss at most lets a delayed request get the lock instead of a timeout.
func (s *State) findEvictableItem() (oldest memory.Item, exists bool) {
	interval, hasInterval := s.retained.SeekKey(retainedLock, 0)
	if hasInterval && int64(interval.Rank) <= s.root.Time-minEvictionAge.Microseconds() {
		return interval, true
	}
	if surplus, hasSurplus := s.retained.SeekKey(retainedSurplus, 0); hasSurplus {
		return surplus, true
	}
	for kind := uint64(retainedMessage); kind <= retainedOriginal; kind++ {
		minAge := minEvictionAge
		if kind == retainedMessage {
			minAge = retentionInterval // visitRetained renews the item at that age.
		}
		item, isFound := s.retained.SeekKey(kind, 0)
		if isFound && int64(item.Rank) <= s.root.Time-minAge.Microseconds() && (!exists || item.Rank < oldest.Rank) {
			oldest, exists = item, true
		}
	}
	return oldest, exists
}

// evictMessage is called after the deletion of the item of m, which had the given kind.
func (s *State) evictMessage(m *storedMessage, kind uint64) (freedBytes int) {
	if kind == retainedSurplus {
		m.HasDefaultTtl = false
		s.setExpiryTime(m, min(m.ExpiryTime, s.root.Time))
	}
	if m.Waking || s.isUndecided(m) || !s.hasExpired(m) {
		return 0 // The end of the wake-up, the fence or the TTL calls updateMessageIndex.
	}
	if s.isKeptForGracePeriod(m) || s.awaitsSubscriber(m) || (kind == retainedMessage && !s.isBehindLastingFence(m)) {
		s.addRetained(retainedMessage, m.Number)
		return 0
	}
	freedBytes = m.Content.SizeVT() + retainedOverheadBytes
	s.scheduleKeyTurn(s.hashAddress(m.Content.Address))
	s.setListed(m, false)
	if m.HeldCount == 0 {
		s.deleteMessage(m)
	}
	return freedBytes
}

func (s *State) isBehindLastingFence(m *storedMessage) bool {
	return s.isBehindFence(m) && m.ExpiryTime <= s.root.Time-minEvictionAge.Microseconds()
}

func newSurplusItem(m *storedMessage) memory.Item {
	return memory.Item{Key: retainedSurplus, Rank: m.Number, Value: m.Number}
}

package engine

import (
	"time"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// From format version 4 on, an expired message is kept while a wait that began before its expiry may still find it.
// State.retained is the queue of such items. One timer visits them all, so that they delay no other timer.
const retentionInterval = time.Second

// The kinds of items in State.retained. The values are part of the snapshot format.
const retainedMessage = 0

// retainMessage reports whether an expired message must stay listed, and then schedules the next check.
func (s *State) retainMessage(m *storedMessage) bool {
	if !m.Listed || !hasKey(&s.scannedAddresses, s.hashAddress(m.Content.Address)) {
		return false
	}
	s.addRetained(retainedMessage, m.Number)
	return true
}

func (s *State) addRetained(kind, subject uint64) {
	s.retained.Insert(memory.Item{Key: uint64(s.root.Time), Rank: kind, Value: subject})
	if s.root.RetentionTimerTime == 0 {
		s.startRetentionTimer(s.root.Time + retentionInterval.Microseconds())
	}
}

func (s *State) startRetentionTimer(dueTime int64) {
	s.root.RetentionTimerTime = dueTime
	s.timers.Insert(newTimer(dueTime, timerRetention, 0, 0))
}

// visitRetained releases or renews the items that are older than retentionInterval.
func (s *State) visitRetained() {
	for {
		item, exists := s.retained.Seek(memory.Item{})
		if !exists {
			s.root.RetentionTimerTime = 0
			return
		}
		if dueTime := int64(item.Key) + retentionInterval.Microseconds(); dueTime > s.root.Time || !s.takeWork(1) {
			s.startRetentionTimer(max(dueTime, s.root.Time))
			return
		}
		s.retained.Delete(item)
		if m := s.messages.modifyRecord(item.Value); m != nil {
			s.updateMessageIndex(m)
		}
		s.releaseRecords()
	}
}

package engine

import (
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// From format version 4 on, an expired message and the interval of a released lock are kept for the waits that began
// earlier, but have not reached them yet. State.retained has the queues of such items. One timer visits them all, so
// that they delay no other timer.
//
// A barrier tells when no such wait is on its way from another group. It is an EXPIRE for barrierTransaction, which each
// group answers behind everything that it has sent before. While a group is unreachable, the items accumulate until
// they are evicted; see eviction.go.
const (
	retentionInterval  = time.Second
	barrierTransaction = 0
)

// The kinds of items in State.retained. The values are part of the snapshot format.
const (
	// retainedMessage waits for a scanning or blocked waiter, a subscriber or a fence, and is checked once per retentionInterval.
	retainedMessage = iota
	// The next two kinds wait for a barrier.
	retainedOriginal
	retainedLock
	// retainedSurplus has outlasted its default TTL, and no key part is the ID of an open transaction. Its rank is its sequence.
	retainedSurplus
)

// getPassedBarrierTime returns the time up to which the requests of all other groups have arrived.
func (s *State) getPassedBarrierTime() int64 {
	passedTime := int64(math.MaxInt64)
	for group, stream := range s.root.Streams {
		if group != s.group {
			passedTime = min(passedTime, stream.PassedBarrierTime)
		}
	}
	return passedTime
}

// retainMessage reports whether an expired message must stay listed, and then schedules the next check.
func (s *State) retainMessage(m *storedMessage) bool {
	switch addressHash := s.hashAddress(m.Content.Address); {
	case !m.isCopy() && min(m.ExpiryTime, s.root.Time) > s.getPassedBarrierTime():
		s.addRetained(retainedOriginal, m.Number)
		// A monotonic timer would still change ExpiryTime, and then calls this function again.
		if !isTopic(m.Content.Address) && s.getRemainingTTL(m) == 0 {
			s.setListed(m, false) // The caller lists it again.
			m.IsRetained = true
		}
	case hasKey(&s.scannedAddresses, addressHash) || hasKey(&s.blockedReceivers, addressHash) || s.isBehindFence(m) ||
		s.isKeptForGracePeriod(m) || s.awaitsSubscriber(m):
		s.addRetained(retainedMessage, m.Number)
	default:
		return false
	}
	return true
}

// awaitsSubscriber reports whether m is a publication that a subscriber has still to catch up with.
func (s *State) awaitsSubscriber(m *storedMessage) bool {
	var list enginepb.Subscribers
	return !m.isCopy() && loadRecord(&s.subscribers, m.Content.Address, &list) &&
		slices.ContainsFunc(list.Subscribers, func(subscriber *enginepb.Subscriber) bool {
			return !hasReachedPublication(subscriber, m)
		})
}

func (s *State) addRetained(kind, subject uint64) {
	s.retained.Insert(memory.Item{Key: kind, Rank: uint64(s.root.Time), Value: subject})
	s.startRetentionTimer(s.root.Time + retentionInterval.Microseconds())
}

// startRetentionTimer makes sure that visitRetained runs no later than dueTime.
func (s *State) startRetentionTimer(dueTime int64) {
	if previous := s.root.RetentionTimerTime; previous == 0 || dueTime < previous {
		s.timers.Delete(newTimer(previous, timerRetention, 0, 0))
		s.timers.Insert(newTimer(dueTime, timerRetention, 0, 0))
		s.root.RetentionTimerTime = dueTime
	}
}

// visitRetained releases or renews the items that are due, and sends a barrier for the others.
func (s *State) visitRetained() {
	s.root.RetentionTimerTime = 0
	for kind := uint64(retainedMessage); kind <= retainedLock; kind++ {
		lastTime := s.getPassedBarrierTime()
		if kind == retainedMessage {
			lastTime = s.root.Time - retentionInterval.Microseconds()
		}
		item, exists := s.retained.SeekKey(kind, 0)
		for ; exists && int64(item.Rank) <= lastTime; item, exists = s.retained.SeekKey(kind, 0) {
			if !s.takeWork(1) {
				s.startRetentionTimer(s.root.Time)
				return
			}
			s.retained.Delete(item)
			s.releaseRetained(item)
			s.releaseRecords()
		}
		if exists && kind == retainedMessage {
			s.startRetentionTimer(int64(item.Rank) + retentionInterval.Microseconds())
		} else if exists {
			s.sendBarriers(int64(item.Rank))
		}
	}
}

func (s *State) releaseRetained(item memory.Item) {
	if item.Key == retainedLock {
		s.deleteLockInterval(item.Value)
	} else if m := s.messages.modifyRecord(item.Value); m != nil {
		s.updateMessageIndex(m)
	}
}

// sendBarriers asks the groups that have not passed itemTime, once that is retentionInterval ago.
func (s *State) sendBarriers(itemTime int64) {
	if dueTime := itemTime + retentionInterval.Microseconds(); dueTime > s.root.Time {
		s.startRetentionTimer(dueTime)
		return
	}
	for group, stream := range s.root.Streams {
		if group != s.group && stream.PassedBarrierTime < itemTime && stream.PendingBarrierTime == 0 {
			s.sendBarrier(group)
		}
	}
}

// requestBarrier applies an element of Entry.barrier_groups.
func (s *State) requestBarrier(group uint32) {
	if int(group) != s.group && int(group) < s.groupCount && s.root.Streams[group].PendingBarrierTime == 0 {
		s.sendBarrier(int(group))
	}
}

func (s *State) sendBarrier(group int) {
	s.root.Streams[group].PendingBarrierTime = s.root.Time
	s.sendOperationMessage(group, kindExpire, barrierTransaction, 0)
}

func (s *State) handleBarrier(source int) {
	s.passBarrierClock(source)
	stream := s.root.Streams[source]
	stream.PassedBarrierTime, stream.PendingBarrierTime = stream.PendingBarrierTime, 0
	s.startRetentionTimer(s.root.Time)
}

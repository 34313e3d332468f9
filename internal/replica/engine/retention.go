package engine

import (
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// From format version 4 on, an expired message and the release times of a free lock are kept for the waits that began
// earlier, but have not reached them yet. State.retained has the queues of such items. One timer visits them all, so
// that they delay no other timer.
//
// A barrier tells when no such wait is on its way from another group. It is an EXPIRE for barrierTransaction, which each
// group answers behind everything that it has sent before.
const (
	retentionInterval  = time.Second
	barrierTransaction = 0
	// While a group is unreachable, the items accumulate. A further one is kept only if its size times their number is
	// below maxRetainedBytes.
	maxRetainedBytes      = 128 << 20
	retainedOverheadBytes = 128
)

// The kinds of items in State.retained. The values are part of the snapshot format.
const (
	// retainedMessage waits for a scanning waiter or a fence, and is checked once per retentionInterval.
	retainedMessage = iota
	// The remaining kinds wait for a barrier.
	retainedPublication
	retainedLock
)

// getPassedBarrierTime returns the time up to which the requests of all other groups have arrived.
func (s *State) getPassedBarrierTime() int64 {
	passedTime := int64(math.MaxInt64)
	for group, stream := range s.root.Streams {
		if group != s.group && s.HasVersion4() {
			passedTime = min(passedTime, stream.PassedBarrierTime)
		}
	}
	return passedTime
}

// awaitsBarrier reports whether an item of byteCount bytes that has ended at endTime is kept for a barrier.
func (s *State) awaitsBarrier(endTime int64, byteCount int) bool {
	return endTime > s.getPassedBarrierTime() &&
		s.retained.GetCount()*(byteCount+retainedOverheadBytes) < maxRetainedBytes
}

// retainMessage reports whether an expired message must stay listed, and then schedules the next check.
func (s *State) retainMessage(m *storedMessage) bool {
	switch {
	case hasKey(&s.scannedAddresses, s.hashAddress(m.Content.Address)) || s.isBehindFence(m) || s.isKeptForGracePeriod(m):
		s.addRetained(retainedMessage, m.Number)
	case isTopic(m.Content.Address) && !m.isCopy() &&
		s.awaitsBarrier(min(m.ExpiryTime, s.root.Time), m.Content.SizeVT()):
		s.addRetained(retainedPublication, m.Number)
	default:
		return false
	}
	return true
}

// retainFreeLock stores the state of a lock without holders or waiters, or deletes it if no request can need it.
func (s *State) retainFreeLock(address []byte, lock *enginepb.LockState) {
	if !lock.IsRetained {
		if !s.awaitsBarrier(lock.ReleaseTime, len(address)) {
			s.locks.Delete(address)
			return
		}
		var key numberKey
		sequence := s.takeSequence()
		s.retainedLocks.Put(key.encodeKey(sequence), address)
		s.addRetained(retainedLock, sequence)
	}
	lock.IsRetained, lock.HasContinuation = true, false
	s.storeRecord(&s.locks, address, lock)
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
	if item.Key != retainedLock {
		if m := s.messages.modifyRecord(item.Value); m != nil {
			s.updateMessageIndex(m)
		}
		return
	}
	var key numberKey
	address, _ := s.retainedLocks.Get(key.encodeKey(item.Value))
	s.retainedLocks.Delete(key.encodeKey(item.Value))
	var lock enginepb.LockState
	loadRecord(&s.locks, address, &lock)
	lock.IsRetained = false
	if lock.HoldCount == 0 && !lock.HasContinuation {
		s.retainFreeLock(address, &lock)
	} else {
		s.storeRecord(&s.locks, address, &lock)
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
			stream.PendingBarrierTime = s.root.Time
			s.sendOperationMessage(group, kindExpire, barrierTransaction, 0)
		}
	}
}

func (s *State) handleBarrier(source int) {
	stream := s.root.Streams[source]
	stream.PassedBarrierTime, stream.PendingBarrierTime = stream.PendingBarrierTime, 0
	s.startRetentionTimer(s.root.Time)
}

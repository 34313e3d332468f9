package engine

import (
	"cmp"
	"math"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// From format version 4 on, a delay between groups causes no lock timeout. A request that arrives late times out only if a
// conflicting request that had arrived before its start has held the lock beyond its timeout. Otherwise it gets a free
// lock. If a later request has overtaken it, its timeout counts from its arrival.
//
// The owner keeps the interval from the arrival of a released hold to its release, until a barrier has passed.
// State.lockIntervals holds (result of getIntervalKey, release time, sequence), and State.retainedLocks maps that sequence
// to the lockInterval. No interval of a key contains another, so they are also ordered by their start.
type lockInterval struct {
	key                    uint64
	holder                 reference
	startTime, releaseTime int64
}

// getIntervalKey identifies the intervals of the holds that conflict with a request.
func getIntervalKey(address []byte, isRequestExclusive bool) uint64 {
	if isRequestExclusive {
		return getFenceKey(address)
	}
	return ^getFenceKey(address)
}

// loadLockInterval returns zero if the interval has been deleted.
func (s *State) loadLockInterval(sequence uint64) lockInterval {
	var key numberKey
	encoded, exists := s.retainedLocks.Get(key.encodeKey(sequence))
	if !exists {
		return lockInterval{}
	}
	r := cellReader{content: encoded}
	return lockInterval{r.readWord(), r.readWord(), int64(r.readWord()), int64(r.readWord())}
}

func (s *State) deleteLockInterval(sequence uint64) {
	var key numberKey
	interval := s.loadLockInterval(sequence)
	s.lockIntervals.Delete(memory.Item{Key: interval.key, Rank: uint64(interval.releaseTime), Value: sequence})
	s.retainedLocks.Delete(key.encodeKey(sequence))
}

// retainLockInterval is called at the release of h. Each wait of another group is longer than clockSkewMargin, so a
// shorter interval cannot contain it.
func (s *State) retainLockInterval(p *participation, h *hold) {
	releaseTime := s.getAcceptTime()
	if releaseTime-h.startTime < clockSkewMargin.Microseconds() || releaseTime <= s.getPassedBarrierTime() {
		return
	}
	s.addLockInterval(lockInterval{getIntervalKey(h.address, true), p.getReference(), h.startTime, releaseTime})
	if h.exclusive {
		s.addLockInterval(lockInterval{getIntervalKey(h.address, false), p.getReference(), h.startTime, releaseTime})
	}
}

func (s *State) addLockInterval(added lockInterval) {
	for {
		last, exists := s.lockIntervals.SeekBefore(memory.Item{Key: added.key, Rank: math.MaxUint64})
		if !exists || last.Key != added.key {
			break
		}
		if s.loadLockInterval(last.Value).startTime < added.startTime {
			if int64(last.Rank) == added.releaseTime {
				return
			}
			break
		}
		s.deleteLockInterval(last.Value)
		s.usedWork++
	}
	var key numberKey
	sequence := s.takeSequence()
	encoded := appendWord(appendWord(appendWord(appendWord(nil, added.key), added.holder), added.startTime), added.releaseTime)
	s.retainedLocks.Put(key.encodeKey(sequence), encoded)
	s.lockIntervals.Insert(memory.Item{Key: added.key, Rank: uint64(added.releaseTime), Value: sequence})
	s.addRetained(retainedLock, sequence)
}

// findBlockingRelease returns the end of a conflicting interval that contains the wait of the new hold h, or zero.
func (s *State) findBlockingRelease(p *participation, h *hold) (releaseTime int64) {
	if h.timeoutTime == 0 || h.timeoutTime > s.getAcceptTime() {
		return 0
	}
	// A home group with format version 3 does not tell when the wait began.
	requestTime := cmp.Or(h.requestTime, h.timeoutTime-clockSkewMargin.Microseconds())
	if item, exists := s.lockIntervals.SeekKey(getIntervalKey(h.address, h.exclusive), uint64(h.timeoutTime)); exists {
		if interval := s.loadLockInterval(item.Value); interval.startTime <= requestTime && interval.holder != p.getReference() {
			return interval.releaseTime
		}
	}
	return 0
}

// restartOvertakenWait is called for a new hold that has to wait.
func (s *State) restartOvertakenWait(p *participation, h *hold) {
	excessDelay := h.startTime - h.requestTime - clockSkewMargin.Microseconds()
	if h.requestTime == 0 || h.timeoutTime == 0 || excessDelay <= 0 {
		return
	}
	var lock enginepb.LockState
	loadRecord(&s.locks, h.address, &lock)
	busyTime := lock.ExclusiveBusyTime
	if h.exclusive {
		busyTime = lock.BusyTime
	}
	if conflictsWithHolders(&lock, p, h) && busyTime <= h.requestTime {
		return
	}
	if first, exists := s.lockWaiters.SeekKey(s.hashAddress(h.address), 0); exists {
		if _, waiter := s.findWaiter(first); waiter.startTime <= h.requestTime {
			return
		}
	}
	h.blockingTimestamp = waiterIsRestarted
	if s.findBlockingRelease(p, h) != 0 {
		h.blockingTimestamp = waiterDependsOnSkew
	}
	h.timeoutTime += excessDelay
}

// refuseExpiry answers the first EXPIRE of a restarted wait with the time that remains, and reports whether any does.
func (s *State) refuseExpiry(p *participation, h *hold) bool {
	if h.kind != operationLock || h.blockingTimestamp != waiterIsRestarted || h.timeoutTime <= s.root.Time {
		return false
	}
	h.blockingTimestamp = 0
	reply := s.newGroupMessage(kindExpired, p.number)
	reply.operationID, reply.timestamp = h.id, h.timeoutTime-s.root.Time
	s.sendMessage(p.home, reply)
	return true
}

// restartOperationTimer is the home group's side of refuseExpiry.
func (s *State) restartOperationTimer(t *Transaction, pending *enginepb.PendingOperation, remainingTime int64) {
	pending.UnconfirmedGroups = nil
	s.startOperationTimer(t, pending, &operation{timeout: remainingTime})
	s.extendDefaultDeadline(t, pending)
	s.scheduleDeadlockProbe(t, firstProbeInterval)
}

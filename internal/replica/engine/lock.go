package engine

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// nonHolderPosition is added to the queue position of a transaction that does not yet hold the lock.
// An upgrade thus precedes the waiters that could not proceed without it anyway.
const nonHolderPosition = 1 << 62

func (s *State) requestLock(p *participation, h *hold) {
	address := h.address
	h.position = s.takeSequence()
	ownCount, _, _ := p.countGranted(operationLock, address)
	if ownCount == 0 {
		h.position += nonHolderPosition
	} else if s.tryLock(p, h, 0) {
		return
	}
	s.lockWaiters.Insert(s.newWaiterItem(p, h, address))
	s.serveLockWaiters(address, h)
}

// tryLock grants a waiting hold if it is compatible with the holds of other transactions.
func (s *State) tryLock(p *participation, h *hold, answerTime int64) bool {
	var lock enginepb.LockState
	loadRecord(&s.locks, h.address, &lock)
	ownCount, _, _ := p.countGranted(operationLock, h.address)
	if lock.HoldCount > ownCount && (h.exclusive || lock.ExclusiveHoldCount > 0) {
		return false
	}
	s.addLockHold(h)
	h.position, h.timeoutTime = 0, 0
	if s.hasOrdering() {
		s.lockHolders.Insert(s.newHolderItem(p, h))
	}
	s.answerHold(p, h, &programpb.Choice{Value: s.data.Get(h.address)}, answerTime)
	return true
}

func (s *State) addLockHold(h *hold) {
	var lock enginepb.LockState
	loadRecord(&s.locks, h.address, &lock)
	lock.HoldCount++
	if h.exclusive {
		lock.ExclusiveHoldCount++
	}
	s.storeRecord(&s.locks, h.address, &lock)
}

// serveLockWaiters grants the lock in queue order, up to the first waiter that has to go on waiting.
// It drops the waiters whose timeout has passed, except newHold: a request gets a free lock however late it arrives.
func (s *State) serveLockWaiters(address []byte, newHold *hold) {
	addressHash := s.hashAddress(address)
	for item, exists := s.lockWaiters.SeekKey(addressHash, 0); exists; item, exists = s.lockWaiters.SeekKey(addressHash, item.Rank+1) {
		p, h := s.findWaiter(item)
		if !bytes.Equal(h.address, address) {
			continue
		}
		if h != newHold && h.isTooLate(s.getAcceptTime()) {
			p.removeHold(h)
			p.modified = true
		} else if !s.tryLock(p, h, s.getAnswerTime(h, s.getAcceptTime())) {
			return
		}
		s.lockWaiters.Delete(item)
	}
}

func (s *State) releaseLock(p *participation, h *hold, isGranted bool) {
	if isGranted {
		var lock enginepb.LockState
		loadRecord(&s.locks, h.address, &lock)
		if lock.HoldCount == 0 || (h.exclusive && lock.ExclusiveHoldCount == 0) {
			s.failAssertion("%s has %d holds, %d of them exclusive, but a hold with exclusive=%t is released",
				describeAddress(h.address), lock.HoldCount, lock.ExclusiveHoldCount, h.exclusive)
		}
		s.lockHolders.Delete(s.newHolderItem(p, h))
		lock.HoldCount--
		if h.exclusive {
			lock.ExclusiveHoldCount--
		}
		s.storeRecord(&s.locks, h.address, &lock)
	}
	s.serveLockWaiters(h.address, nil)
}

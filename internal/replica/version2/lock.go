package version2

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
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
	} else if s.tryLock(p, h) {
		return
	}
	s.lockWaiters.Insert(newWaiterItem(p, h, address))
	s.serveLockWaiters(address)
}

// tryLock grants a waiting hold if it is compatible with the holds of other transactions.
func (s *State) tryLock(p *participation, h *hold) bool {
	var lock version2pb.LockState
	loadRecord(&s.locks, h.address, &lock)
	ownCount, _, _ := p.countGranted(operationLock, h.address)
	if lock.HoldCount > ownCount && (h.exclusive || lock.ExclusiveHoldCount > 0) {
		return false
	}
	lock.HoldCount++
	if h.exclusive {
		lock.ExclusiveHoldCount++
	}
	s.storeRecord(&s.locks, h.address, &lock)
	h.position = 0
	s.answerHold(p, h, &programpb.Choice{Value: s.data.Get(h.address)})
	return true
}

// serveLockWaiters grants the lock in queue order, up to the first waiter that has to go on waiting.
func (s *State) serveLockWaiters(address []byte) {
	for item := range visitKey(&s.lockWaiters, hashAddress(address), 0) {
		p, h := s.findWaiter(item)
		if !bytes.Equal(h.address, address) {
			continue
		}
		if !s.tryLock(p, h) {
			return
		}
		s.lockWaiters.Delete(item)
	}
}

func (s *State) releaseLock(h *hold, isGranted bool) {
	if isGranted {
		var lock version2pb.LockState
		loadRecord(&s.locks, h.address, &lock)
		lock.HoldCount--
		if h.exclusive {
			lock.ExclusiveHoldCount--
		}
		s.storeRecord(&s.locks, h.address, &lock)
	}
	s.serveLockWaiters(h.address)
}

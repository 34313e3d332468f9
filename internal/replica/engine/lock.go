package engine

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// nonHolderPosition is added to the queue position of a transaction that does not yet hold the lock.
// An upgrade thus precedes the waiters that could not proceed without it anyway.
const nonHolderPosition = 1 << 62

func (s *State) requestLock(p *participation, h *hold) {
	isHolder := p.sumGrants(h.address).lockCount > 0
	_, hasWaiters := s.lockWaiters.SeekKey(s.hashAddress(h.address), 0)
	if (isHolder || !hasWaiters) && s.tryLock(p, h) {
		return
	}
	h.position = s.takeSequence()
	if !isHolder {
		h.position += nonHolderPosition
	}
	p.insertHold(h)
	s.addKeyWaiter(p, h)
	s.serveLockWaiters(h.address, h)
}

// tryLock grants a new or waiting hold if it is compatible with the holds of other transactions.
func (s *State) tryLock(p *participation, h *hold) bool {
	var lock enginepb.LockState
	loadRecord(&s.locks, h.address, &lock)
	if lock.HoldCount > p.sumGrants(h.address).lockCount && (h.exclusive || lock.ExclusiveHoldCount > 0) {
		return false
	}
	choice := s.scratch.choices.allocateElement()
	choice.Value = s.accounts.getAccount(h.address).value
	s.answerHold(p, h, choice, s.getAnswerTime(h, s.getAcceptTime()))
	s.removeWaiter(p, h)
	p.grantHold(h, 0)
	s.addLockHold(p, h)
	return true
}

func (s *State) addLockHold(p *participation, h *hold) {
	s.lockHolders.Insert(s.newHolderItem(p, h))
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
//
// It takes no work budget: a continuation could not tell for which waiters the lock had been free before their timeout.
func (s *State) serveLockWaiters(address []byte, newHold *hold) {
	addressHash := s.hashAddress(address)
	item, exists := s.lockWaiters.SeekKey(addressHash, 0)
	for ; exists; item, exists = s.lockWaiters.SeekKey(addressHash, item.Rank+1) {
		p, h := s.findWaiter(item)
		if !bytes.Equal(h.address, address) {
			continue
		}
		if h != newHold && h.isTooLate(s.getAcceptTime()) {
			s.removeWaiter(p, h)
			p.removeHold(h)
		} else if !s.tryLock(p, h) {
			return
		}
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

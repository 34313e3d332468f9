package engine

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// nonHolderPosition is added to the queue position of a transaction that does not yet hold the lock.
// An upgrade thus precedes the waiters that could not proceed without it anyway.
const nonHolderPosition = 1 << 62

func (s *State) requestLock(p *participation, h *hold) {
	if s.HasVersion4() {
		h.startTime = s.getAcceptTime()
		if h.isTooLate(s.findBlockingRelease(p, h)) {
			return
		}
	}
	isHolder := p.sumGrants(h.address).lockCount > 0
	_, hasWaiters := s.lockWaiters.SeekKey(s.hashAddress(h.address), 0)
	if (isHolder || !hasWaiters) && s.tryLock(p, h) {
		return
	}
	s.restartOvertakenWait(p, h)
	h.position = s.takeSequence()
	if !isHolder {
		h.position += nonHolderPosition
	}
	p.insertHold(h)
	s.addKeyWaiter(p, h)
	s.serveLockWaiters(s.newContinuation(timerLockWaiters, h.address), h)
}

// conflictsWithHolders reports whether h is incompatible with the holds of other transactions.
func conflictsWithHolders(lock *enginepb.LockState, p *participation, h *hold) bool {
	return lock.HoldCount > p.sumGrants(h.address).lockCount && (h.exclusive || lock.ExclusiveHoldCount > 0)
}

// getFreeTime returns the time from which a lock without conflicting holders has been free for h.
func (s *State) getFreeTime(lock *enginepb.LockState, p *participation, h *hold) int64 {
	switch {
	case !s.HasVersion4():
		return s.getAcceptTime()
	case h.position == 0:
		return s.findBlockingRelease(p, h)
	case lock.LastHolder == p.getReference():
		return 0
	case h.exclusive:
		return lock.ReleaseTime
	default:
		return lock.ExclusiveReleaseTime
	}
}

// isLockTooLate reports whether the timeout of h has passed before the lock became free for it.
func (s *State) isLockTooLate(lock *enginepb.LockState, p *participation, h *hold) bool {
	return h.isTooLate(s.getAcceptTime()) &&
		(conflictsWithHolders(lock, p, h) || h.isTooLate(s.getFreeTime(lock, p, h)))
}

// tryLock grants a new or waiting hold if it is compatible with the holds of other transactions.
func (s *State) tryLock(p *participation, h *hold) bool {
	var lock enginepb.LockState
	loadRecord(&s.locks, h.address, &lock)
	if conflictsWithHolders(&lock, p, h) || (s.HasVersion4() && s.isLockTooLate(&lock, p, h)) {
		return false
	}
	choice := s.scratch.choices.allocateElement()
	choice.Value = s.accounts.getAccount(h.address).value
	s.answerHold(p, h, choice, s.getAnswerTime(h, s.getFreeTime(&lock, p, h)), 0)
	s.removeWaiter(p, h)
	p.grantHold(h, 0)
	if s.HasVersion4() && (lock.HoldCount == 0 || (h.exclusive && lock.ExclusiveHoldCount == 0)) {
		if lock.HoldCount == 0 {
			lock.BusyTime = h.startTime
		}
		lock.ExclusiveBusyTime = h.startTime
		s.storeRecord(&s.locks, h.address, &lock)
	}
	s.addLockHold(p, h)
	return true
}

func (s *State) addLockHold(p *participation, h *hold) {
	s.lockHolders.Insert(s.newHolderItem(p, h))
	s.updateWaitingHolder(p, h, (*memory.Set).Insert)
	var lock enginepb.LockState
	loadRecord(&s.locks, h.address, &lock)
	lock.HoldCount++
	if h.exclusive {
		lock.ExclusiveHoldCount++
	}
	s.storeRecord(&s.locks, h.address, &lock)
}

// serveLockWaiters grants the lock in queue order, up to the first waiter that has to go on waiting.
// It drops the waiters for which it is too late. Before format version 4, newHold gets a free lock however late it is.
//
// From format version 4 on, all waiters but the first are paid from the work budget. The release times tell a
// continuation for which waiters the lock was free before their timeout.
func (s *State) serveLockWaiters(c continuation, newHold *hold) {
	var lock enginepb.LockState
	loadRecord(&s.locks, c.address, &lock)
	if lock.HasContinuation && !c.isResumed {
		return
	}
	addressHash, servedCount, hasBudget := s.hashAddress(c.address), 0, true
	s.answers.defersAll = c.isResumed
	item, exists := s.lockWaiters.SeekKey(addressHash, 0)
	for ; exists; item, exists = s.lockWaiters.SeekKey(addressHash, item.Rank+1) {
		p, h := s.findWaiter(item)
		if !bytes.Equal(h.address, c.address) {
			continue
		}
		isTooLate := (h != newHold || s.HasVersion4()) && s.isLockTooLate(&lock, p, h)
		if !isTooLate && conflictsWithHolders(&lock, p, h) {
			break
		}
		hasBudget = !s.HasVersion4() || servedCount == 0 || s.takeWork(1+s.getByteWork(p.getRecordBytes()))
		if !hasBudget {
			s.deferContinuation(c)
			break
		}
		if isTooLate {
			s.removeWaiter(p, h)
			p.removeHold(h)
			s.reportDroppedWait(p.getReference(), h.id)
		} else {
			s.tryLock(p, h)
			if s.HasVersion4() && p.sumGrants(c.address).lockCount == 1 && s.promoteLockWaiters(p, c.address) {
				item.Rank = 0
			}
		}
		servedCount++
		lock = enginepb.LockState{}
		loadRecord(&s.locks, c.address, &lock)
	}
	s.answers.defersAll = false
	if !s.HasVersion4() {
		return
	}
	if lock.HoldCount == 0 && hasBudget {
		s.locks.Delete(c.address)
	} else if lock.HasContinuation == hasBudget {
		lock.HasContinuation = !hasBudget
		s.storeRecord(&s.locks, c.address, &lock)
	}
}

// promoteLockWaiters gives the waiters of a holder the positions of upgrades, and reports whether it has any.
func (s *State) promoteLockWaiters(p *participation, address []byte) (hasPromoted bool) {
	for _, h := range p.listLockWaiters(address) {
		s.lockWaiters.Delete(s.newWaiterItem(p, h))
		p.moveWaiter(h, h.position&^nonHolderPosition)
		s.lockWaiters.Insert(s.newWaiterItem(p, h))
		s.usedWork, hasPromoted = s.usedWork+1, true
	}
	return hasPromoted
}

// updateLockWaitTimer inserts or deletes the timer that ends the wait of another group's transaction. Without it, an
// unreachable group would block the waiters behind h.
func (s *State) updateLockWaitTimer(p *participation, h *hold, update func(*memory.Set, memory.Item)) {
	if h.kind == operationLock && h.timeoutTime != 0 && p.transaction == nil && s.HasVersion4() {
		update(&s.timers, newTimer(h.timeoutTime, timerLockWait, h.id, p.getReference()))
	}
}

func (s *State) expireLockWait(p *participation, operationID uint32) {
	if h := p.findHold(operationID); h != nil && h.position != 0 {
		s.handleRelease(p, operationID)
		s.reportDroppedWait(p.getReference(), operationID)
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
		s.updateWaitingHolder(p, h, (*memory.Set).Delete)
		lock.HoldCount--
		if h.exclusive {
			lock.ExclusiveHoldCount--
		}
		if s.HasVersion4() {
			s.retainLockInterval(p, h)
			lock.ReleaseTime, lock.LastHolder = s.getAcceptTime(), p.getReference()
			if h.exclusive {
				lock.ExclusiveReleaseTime = lock.ReleaseTime
			}
		}
		s.storeRecord(&s.locks, h.address, &lock)
	}
	s.serveLockWaiters(s.newContinuation(timerLockWaiters, h.address), nil)
}

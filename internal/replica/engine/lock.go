package engine

import (
	"bytes"
	"cmp"
	"math"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// nonHolderPosition is added to the queue position of a transaction that does not yet hold the lock.
// An upgrade thus precedes the waiters that could not proceed without it anyway.
const nonHolderPosition = 1 << 62

func (s *State) requestLock(p *participation, h *hold) {
	isHolder, hasWaiters := p.sumGrants(h.address).lockCount > 0, hasKey(&s.lockWaiters, s.hashAddress(h.address))
	if isHolder && hasWaiters {
		// An upgrade must not overtake the waiters behind one whose timer is overdue.
		s.serveLockWaiters(s.newContinuation(timerLockWaiters, h.address))
	}
	if (isHolder || !hasWaiters) && s.tryLock(p, h) {
		return
	}
	h.position = s.takeSequence()
	if !isHolder {
		h.position += nonHolderPosition
	}
	p.insertHold(h)
	s.addKeyWaiter(p, h)
	s.serveLockWaiters(s.newContinuation(timerLockWaiters, h.address))
}

// conflictsWithHolders reports whether h is incompatible with the holds of other transactions.
func conflictsWithHolders(lock *enginepb.LockState, p *participation, h *hold) bool {
	return lock.HoldCount > p.sumGrants(h.address).lockCount && (h.exclusive || lock.ExclusiveHoldCount > 0)
}

// getFreeTime returns the time from which a lock without conflicting holders has been free for the waiter h.
func getFreeTime(lock *enginepb.LockState, p *participation, h *hold) int64 {
	switch {
	case lock.LastHolder == p.getReference():
		return 0
	case h.exclusive:
		return lock.ReleaseTime
	default:
		return lock.ExclusiveReleaseTime
	}
}

// isLockTooLate reports whether the wait of h has certainly ended before the lock became free for it.
func (s *State) isLockTooLate(lock *enginepb.LockState, p *participation, h *hold) bool {
	return h.isTooLate(getFreeTime(lock, p, h)) ||
		(h.isTooLate(s.getTimerTime()) && conflictsWithHolders(lock, p, h) && !s.isTimeoutUndecided(p, h))
}

// isTimeoutUndecided reports whether all holders may have committed before the timeout of h, which has passed. It then
// arranges another call of confirmTimeout.
func (s *State) isTimeoutUndecided(p *participation, h *hold) bool {
	if h.isPastDeadline(s.getTimerTime()) {
		return false
	}
	if h.blockingTimestamp == 0 {
		h.blockingTimestamp, p.record.modified = s.root.Clock, true
	}
	homes := s.listUndecidedHomes(p, h, h.blockingTimestamp)
	for _, home := range homes {
		s.awaitBarrier(home, h.blockingTimestamp, timerConfirmation, h.id, p.getReference())
	}
	return len(homes) > 0
}

// maxVisitedHolders bounds the work of listUndecidedHomes.
const maxVisitedHolders = 32

// listUndecidedHomes returns the homes of the first holders of the lock of h. It returns nil if one of those holders
// has certainly not committed by clock.
func (s *State) listUndecidedHomes(p *participation, h *hold, clock int64) (homes []int) {
	item, exists := s.lockHolders.SeekKey(s.hashAddress(h.address), 0)
	for ; exists && len(homes) < maxVisitedHolders; item, exists = s.lockHolders.SeekKey(item.Key, item.Rank+1) {
		holder := s.findParticipation(item.Value)
		if holder == p || holder.sumGrants(h.address).lockCount == 0 {
			continue
		}
		if holder.prepareTimestamp == 0 || h.isTooLate(holder.prepareTime) || !s.mayCommitBy(holder.home, clock) {
			return nil
		}
		homes = append(homes, holder.home)
	}
	return homes
}

// confirmLockTimeout is confirmTimeout for a lock.
func (s *State) confirmLockTimeout(p *participation, h *hold) {
	// The timer of an expired waiter before h may not have fired yet.
	s.serveLockWaiters(s.newContinuation(timerLockWaiters, h.address))
	var lock enginepb.LockState
	loadRecord(&s.locks, h.address, &lock)
	switch {
	case h.position == 0 || p.findWaitingHold(h.position) == nil:
	case lock.HasContinuation:
		s.followContinuations(timerConfirmation, h.id, p.getReference())
	case h.isTooLate(getFreeTime(&lock, p, h)) || !s.isTimeoutUndecided(p, h):
		s.endWait(p, h)
	}
}

// tryLock grants a new or waiting hold if it is compatible with the holds of other transactions.
func (s *State) tryLock(p *participation, h *hold) bool {
	var lock enginepb.LockState
	loadRecord(&s.locks, h.address, &lock)
	if conflictsWithHolders(&lock, p, h) {
		return false
	}
	choice := s.scratch.choices.allocateElement()
	choice.Value = s.accounts.getAccount(h.address).value
	s.answerHold(p, h, choice, 0)
	s.removeWaiter(p, h)
	p.grantHold(h, 0)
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
// It ends the waits for which it is too late.
//
// All waiters but the first are paid from the work budget. The release times tell a continuation for which waiters the
// lock was free before their timeout.
func (s *State) serveLockWaiters(c continuation) {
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
		isTooLate := s.isLockTooLate(&lock, p, h)
		if !isTooLate && conflictsWithHolders(&lock, p, h) {
			break
		}
		hasBudget = servedCount == 0 || s.takeWork(1+s.getByteWork(p.getRecordBytes()))
		if !hasBudget {
			s.deferContinuation(c)
			break
		}
		if isTooLate {
			s.answerEndedWait(p, h)
			s.removeWaiter(p, h)
			p.removeHold(h)
			s.recordEndedLockWait(h)
		} else {
			s.tryLock(p, h)
			if p.sumGrants(c.address).lockCount == 1 && s.promoteLockWaiters(p, c.address) {
				item.Rank = 0
			}
		}
		servedCount++
		lock = enginepb.LockState{}
		loadRecord(&s.locks, c.address, &lock)
	}
	s.answers.defersAll = false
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

// recordEndedLockWait is called when h has left the queue without a grant. At its head, an exclusive request has kept the
// shared ones from the lock.
func (s *State) recordEndedLockWait(h *hold) {
	var lock enginepb.LockState
	if h.exclusive && getFirstRank(&s.lockWaiters, s.hashAddress(h.address)) > h.position && loadRecord(&s.locks, h.address, &lock) {
		endTime := min(s.getTimerTime(), cmp.Or(h.timeoutTime, math.MaxInt64), cmp.Or(h.deadlineTime, math.MaxInt64))
		lock.ExclusiveReleaseTime = max(lock.ExclusiveReleaseTime, endTime)
		s.storeRecord(&s.locks, h.address, &lock)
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
		// A prepared holder may have committed at any time since its prepare.
		releaseTime := cmp.Or(p.prepareTime, s.getTimerTime())
		lock.ReleaseTime, lock.LastHolder = max(lock.ReleaseTime, releaseTime), p.getReference()
		if h.exclusive {
			lock.ExclusiveReleaseTime = max(lock.ExclusiveReleaseTime, releaseTime)
		}
		s.storeRecord(&s.locks, h.address, &lock)
	} else {
		s.recordEndedLockWait(h)
	}
	s.serveLockWaiters(s.newContinuation(timerLockWaiters, h.address))
}

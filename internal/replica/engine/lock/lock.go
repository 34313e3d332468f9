package lock

import (
	"bytes"
	"cmp"
	"math"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// RequestLock grants the new hold h, or makes it a waiter.
func (s *State) RequestLock(p *holds.Participation, h *holds.Hold) {
	isHolder, hasWaiters := p.SumGrants(h.Address).LockCount > 0, s.waiters.HasKey(s.HashAddress(h.Address))
	if isHolder && hasWaiters {
		// An upgrade must not overtake the waiters behind one whose timer is overdue.
		s.serveLockWaiters(tasks.NewContinuation(tasks.LockWaiters, h.Address))
	}
	// It must not overtake those whose grants wait only for a turn either.
	isDeferred := isHolder && h.Exclusive && hasWaiters && s.hasContinuation(h.Address) && p.SumGrants(h.Address).ExclusiveCount == 0
	if (isHolder || !hasWaiters && !s.accounts.MustDeferLoad(h.Address)) && !isDeferred && s.tryLock(p, h) {
		return
	}
	h.Position = s.TakeSequence()
	if !isHolder || isDeferred {
		h.Position += holds.NonHolderPosition
	}
	p.InsertHold(h)
	s.AddWaiter(p, h)
	if isDeferred {
		s.deferredWaiters.Insert(s.holds.NewWaiter(p, h))
	}
	s.serveLockWaiters(tasks.NewContinuation(tasks.LockWaiters, h.Address))
}

func (s *State) hasContinuation(address []byte) bool {
	var lock enginepb.LockState
	return s.locks.Read(address, &lock) && lock.HasContinuation
}

// conflictsWithHolders reports whether h is incompatible with the holds of other transactions.
func conflictsWithHolders(lock *enginepb.LockState, p *holds.Participation, h *holds.Hold) bool {
	return lock.HoldCount > p.SumGrants(h.Address).LockCount && (h.Exclusive || lock.ExclusiveHoldCount > 0)
}

// getFreeTime returns the time from which a lock without conflicting holders has been free for the waiter h.
func getFreeTime(lock *enginepb.LockState, p *holds.Participation, h *holds.Hold) int64 {
	switch {
	case lock.LastHolder == p.GetReference():
		return 0
	case h.Exclusive:
		return lock.ReleaseTime
	default:
		return lock.ExclusiveReleaseTime
	}
}

// isLockTooLate reports whether the wait of h has certainly ended before the lock became free for it.
func (s *State) isLockTooLate(lock *enginepb.LockState, p *holds.Participation, h *holds.Hold) bool {
	return h.IsTooLate(getFreeTime(lock, p, h)) ||
		(h.IsTooLate(s.GetTimerTime()) && conflictsWithHolders(lock, p, h) && !s.isTimeoutUndecided(p, h))
}

// isTimeoutUndecided reports whether all holders may have committed before the timeout of h, which has passed. It then
// arranges another call of ConfirmTimeout.
func (s *State) isTimeoutUndecided(p *holds.Participation, h *holds.Hold) bool {
	if h.IsPastDeadline(s.GetTimerTime()) {
		return false
	}
	if h.BlockingTimestamp == 0 {
		h.BlockingTimestamp, p.Record.Modified = s.Root.Clock, true
	}
	homes := s.listUndecidedHomes(p, h, h.BlockingTimestamp)
	for _, home := range homes {
		s.exchange.AwaitBarrier(home, h.BlockingTimestamp, timers.Confirmation, h.ID, p.GetReference())
	}
	return len(homes) > 0
}

// maxVisitedHolders bounds the work of listUndecidedHomes.
const maxVisitedHolders = 32

// listUndecidedHomes returns the homes of the first holders of the lock of h. It returns nil if one of those holders
// has certainly not committed by clock.
func (s *State) listUndecidedHomes(p *holds.Participation, h *holds.Hold, clock int64) (homes []int) {
	item, exists := s.holders.SeekKey(s.HashAddress(h.Address), 0)
	for ; exists && len(homes) < maxVisitedHolders; item, exists = s.holders.SeekKey(item.addressHash, item.rank+1) {
		holder := s.holds.FindParticipation(item.transaction)
		if holder == p || holder.SumGrants(h.Address).LockCount == 0 {
			continue
		}
		if holder.PrepareTimestamp == 0 || h.IsTooLate(holder.PrepareTime) || !s.exchange.MayCommitBy(holder.Home, clock) {
			return nil
		}
		homes = append(homes, holder.Home)
	}
	return homes
}

// ConfirmLockTimeout ends the wait of h, whose timeout has passed, unless it may yet be granted the lock.
func (s *State) ConfirmLockTimeout(p *holds.Participation, h *holds.Hold) {
	// The timer of an expired waiter before h may not have fired yet.
	s.serveLockWaiters(tasks.NewContinuation(tasks.LockWaiters, h.Address))
	var lock enginepb.LockState
	s.locks.Read(h.Address, &lock)
	switch {
	case h.Position == 0 || p.FindWaitingHold(h.Position) == nil:
	case lock.HasContinuation:
		s.deferredWaiters.Insert(s.holds.NewWaiter(p, h))
	case h.IsTooLate(getFreeTime(&lock, p, h)) || !s.isTimeoutUndecided(p, h):
		s.holds.AnswerEndedWait(p, h)
		s.RemoveHold(p, h)
	}
}

// ContinueGrants is the turn of a tasks.LockWaiters. The deferred waiters follow its last grant.
func (s *State) ContinueGrants(c tasks.Continuation) (waiterCount int) {
	waiterCount, isComplete := s.serveLockWaiters(c)
	if addressHash := s.HashAddress(c.Address); isComplete && s.deferredWaiters.HasKey(addressHash) {
		s.tasks.Add(tasks.New(tasks.DeferredLockWaiters, addressHash, 0))
	}
	return waiterCount
}

// ResumeDeferredWaiters is the turn of a tasks.DeferredLockWaiters.
func (s *State) ResumeDeferredWaiters(addressHash uint64) {
	for waiter, exists := s.deferredWaiters.SeekKey(addressHash, 0); exists; waiter, exists = s.deferredWaiters.SeekKey(addressHash, 0) {
		if !s.TakeWork(1) {
			s.tasks.Add(tasks.New(tasks.DeferredLockWaiters, addressHash, 0))
			return
		}
		s.deferredWaiters.Delete(waiter)
		p, h := s.holds.FindWaiter(waiter)
		if h.TimeoutTime != 0 && h.TimeoutTime <= s.GetTimerTime() {
			s.tasks.Add(tasks.New(tasks.Confirmation, waiter.Transaction, uint64(h.ID)))
		}
		if h.Position >= holds.NonHolderPosition && p.SumGrants(h.Address).LockCount > 0 {
			p.Record.Modified = true
			s.promoteLockWaiters(p, h.Address)
			s.serveLockWaiters(tasks.NewContinuation(tasks.LockWaiters, h.Address))
		}
	}
}

// tryLock grants a new or waiting hold if it is compatible with the holds of other transactions.
func (s *State) tryLock(p *holds.Participation, h *holds.Hold) bool {
	var lock enginepb.LockState
	s.locks.Read(h.Address, &lock)
	if conflictsWithHolders(&lock, p, h) {
		return false
	}
	choice := s.NewChoice()
	choice.Value = s.accounts.LoadValue(s.accounts.GetAccount(h.Address))
	s.holds.AnswerHold(p, h, choice, 0)
	s.RemoveWaiter(p, h)
	p.GrantHold(h, 0)
	s.AddLockHold(p, h)
	return true
}

// AddLockHold counts the granted hold h in its lock.
func (s *State) AddLockHold(p *holds.Participation, h *holds.Hold) {
	s.holders.Insert(s.newHolderItem(p, h))
	var lock enginepb.LockState
	s.locks.Read(h.Address, &lock)
	lock.HoldCount++
	if h.Exclusive {
		lock.ExclusiveHoldCount++
	}
	s.locks.Write(h.Address, &lock)
}

// serveLockWaiters grants the lock in queue order, up to the first waiter that has to go on waiting.
// It ends the waits for which it is too late.
//
// One turn serves tasks.Quantum waiters, and pays for all but the first from the budget. Without a budget for loads, it serves
// none. The release times tell a later turn for which waiters the lock was free before their timeout.
func (s *State) serveLockWaiters(c tasks.Continuation) (servedCount int, isComplete bool) {
	var lock enginepb.LockState
	s.locks.Read(c.Address, &lock)
	if lock.HasContinuation && !c.IsResumed() {
		return 0, false
	}
	addressHash, hasBudget := s.HashAddress(c.Address), true
	item, exists := s.waiters.SeekKey(addressHash, 0)
	for ; exists; item, exists = s.waiters.SeekKey(addressHash, item.Position+1) {
		hasBudget = s.MayLoad()
		if !hasBudget {
			break
		}
		p, h := s.holds.FindWaiter(item)
		if !bytes.Equal(h.Address, c.Address) {
			continue
		}
		isTooLate := s.isLockTooLate(&lock, p, h)
		if !isTooLate && conflictsWithHolders(&lock, p, h) {
			break
		}
		hasBudget = servedCount == 0 || servedCount < tasks.Quantum && s.TakeWork(1+s.GetByteWork(p.GetRecordBytes()))
		if !hasBudget {
			break
		}
		if isTooLate {
			s.holds.AnswerEndedWait(p, h)
			s.RemoveWaiter(p, h)
			p.RemoveHold(h)
			s.recordEndedLockWait(h)
		} else {
			s.tryLock(p, h)
			if p.SumGrants(c.Address).LockCount == 1 && s.promoteLockWaiters(p, c.Address) {
				item.Position = 0
			}
		}
		servedCount++
		lock = enginepb.LockState{}
		s.locks.Read(c.Address, &lock)
	}
	if !hasBudget {
		s.tasks.DeferContinuation(c)
	}
	if lock.HoldCount == 0 && hasBudget {
		s.locks.Delete(c.Address)
	} else if lock.HasContinuation == hasBudget {
		lock.HasContinuation = !hasBudget
		s.locks.Write(c.Address, &lock)
	}
	return servedCount, hasBudget
}

// promoteLockWaiters gives the waiters of a holder the positions of upgrades, and reports whether it has any.
func (s *State) promoteLockWaiters(p *holds.Participation, address []byte) (hasPromoted bool) {
	for _, h := range p.ListLockWaiters(address) {
		previous := s.holds.NewWaiter(p, h)
		s.waiters.Delete(previous)
		p.MoveWaiter(h, h.Position&^holds.NonHolderPosition)
		s.waiters.Insert(s.holds.NewWaiter(p, h))
		if s.deferredWaiters.Contains(previous) {
			s.deferredWaiters.Delete(previous)
			s.deferredWaiters.Insert(s.holds.NewWaiter(p, h))
		}
		s.UsedWork, hasPromoted = s.UsedWork+1, true
	}
	return hasPromoted
}

// recordEndedLockWait is called when h has left the queue without a grant. At its head, an exclusive request has kept the
// shared ones from the lock.
func (s *State) recordEndedLockWait(h *holds.Hold) {
	var lock enginepb.LockState
	if h.Exclusive && s.waiters.GetFirstRank(s.HashAddress(h.Address)) > h.Position && s.locks.Read(h.Address, &lock) {
		endTime := min(s.GetTimerTime(), cmp.Or(h.TimeoutTime, math.MaxInt64), cmp.Or(h.DeadlineTime, math.MaxInt64))
		lock.ExclusiveReleaseTime = max(lock.ExclusiveReleaseTime, endTime)
		s.locks.Write(h.Address, &lock)
	}
}

// ReleaseHold gives up h, which is in no queue, and serves the waiters that it has delayed.
func (s *State) ReleaseHold(p *holds.Participation, h *holds.Hold) {
	if h.Position == 0 {
		var lock enginepb.LockState
		s.removeHolder(&lock, p, h)
		// A prepared holder may have committed at any time since its prepare.
		releaseTime := cmp.Or(p.PrepareTime, s.GetTimerTime())
		lock.ReleaseTime, lock.LastHolder = max(lock.ReleaseTime, releaseTime), p.GetReference()
		if h.Exclusive {
			lock.ExclusiveReleaseTime = max(lock.ExclusiveReleaseTime, releaseTime)
		}
		s.locks.Write(h.Address, &lock)
	} else {
		s.recordEndedLockWait(h)
	}
	s.serveLockWaiters(tasks.NewContinuation(tasks.LockWaiters, h.Address))
}

// AddWaiter queues h. The entry that answers it may not name its address, so the account is retained.
func (s *State) AddWaiter(p *holds.Participation, h *holds.Hold) {
	s.waiters.Insert(s.holds.NewWaiter(p, h))
	s.accounts.GetAccount(h.Address).Retain()
}

// RemoveWaiter takes h out of the queue if it is waiting.
func (s *State) RemoveWaiter(p *holds.Participation, h *holds.Hold) {
	if h.Position != 0 {
		s.waiters.Delete(s.holds.NewWaiter(p, h))
		s.deferredWaiters.Delete(s.holds.NewWaiter(p, h))
		s.holds.StopWaitTimers(p, h)
		s.accounts.GetAccount(h.Address).Release()
	}
}

// RemoveHold gives up h before the outcome of its transaction.
func (s *State) RemoveHold(p *holds.Participation, h *holds.Hold) {
	p.RemoveHold(h)
	s.RemoveWaiter(p, h)
	s.ReleaseHold(p, h)
}

// IsLocked reports whether the lock of address is held, or is being passed on.
func (s *State) IsLocked(address []byte) bool { return s.locks.Contains(address) }

// MayGrantLock reports whether the lock of h is being passed on, or all its holders may have committed before cut. The
// answer to a barrier follows every such commit.
func (s *State) MayGrantLock(p *holds.Participation, h *holds.Hold, cut *enginepb.GroupCut) bool {
	if s.hasContinuation(h.Address) {
		return true
	}
	homes := s.listUndecidedHomes(p, h, cut.Clock)
	for _, home := range homes {
		s.exchange.SendBarrier(home)
	}
	return len(homes) > 0
}

// removeHolder reads the lock of the granted hold h, and subtracts h from it. The caller writes it.
func (s *State) removeHolder(lock *enginepb.LockState, p *holds.Participation, h *holds.Hold) {
	s.locks.Read(h.Address, lock)
	if lock.HoldCount == 0 || (h.Exclusive && lock.ExclusiveHoldCount == 0) {
		s.FailAssertion("%s has %d holds, %d of them exclusive, but a hold with exclusive=%t is released",
			core.DescribeAddress(h.Address), lock.HoldCount, lock.ExclusiveHoldCount, h.Exclusive)
	}
	s.holders.Delete(s.newHolderItem(p, h))
	lock.HoldCount--
	if h.Exclusive {
		lock.ExclusiveHoldCount--
	}
}

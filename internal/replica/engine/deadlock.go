package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// Timeouts alone do not resolve a deadlock: waits that begin together also end together, and all their transactions
// abort. A transaction that holds a lock and waits for another therefore starts probes, at growing intervals.
//
// A probe is one walk along the wait-for graph: from a transaction to one lock that it waits for, and on to one holder
// of that lock; see deadlock_depth.go. Its cost thus does not depend on how many transactions share a lock. A probe
// that returns to a transaction has found a cycle, and the transaction in it with the earliest lock timeout gets
// the timeout at once. The last transaction in that order is never chosen, so one of every deadlock continues.

const (
	firstProbeInterval = 100 * time.Millisecond
	// The interval doubles up to steadyProbeInterval, or up to 1/steadyProbeCount of the time that remains of the wait.
	steadyProbeInterval = time.Second
	steadyProbeCount    = 64
	// A short wait is probed after a quarter of its remaining time, but not sooner than minProbeInterval.
	minProbeInterval = 5 * time.Millisecond
	// maxProbeLength limits the probes without an interval. deadlock_walk.go continues the others.
	maxProbeLength = 128
	// One in randomHolderPeriod probes ignores the other upgrades of a lock, whose home groups may be unreachable. As many
	// ignore the depths.
	randomHolderPeriod = 4

	deadlockDetail = "the wait was part of a deadlock"
)

// scheduleDeadlockProbe makes sure that a probe starts within interval, if t holds a lock and waits for one. Every
// new edge of the wait-for graph comes from a request or a grant, so a step of a transaction on that edge follows.
func (s *State) scheduleDeadlockProbe(t *Transaction, interval time.Duration) {
	check := t.DeadlockCheck
	if check == nil {
		return
	}
	lastWait := t.findLockWait(len(t.Pending) - 1)
	if lastWait == nil {
		s.setDepth(t, 0, 0)
		return
	}
	remaining := time.Duration(s.getDelay(getTimeout(lastWait))) * time.Microsecond
	if s.AreTimersStopped() {
		remaining = max(remaining, 4*steadyProbeInterval) // The timeout cannot fire.
	}
	interval = max(minProbeInterval, min(interval, remaining/4, max(steadyProbeInterval, remaining/steadyProbeCount)))
	dueTime := s.root.Time + interval.Microseconds()
	if check.DueTime == 0 || dueTime < check.DueTime {
		s.cancelDeadlockProbe(t)
		check.DueTime, check.Interval = dueTime, interval.Microseconds()
		s.timers.Insert(newTimer(dueTime, timerDeadlock, 0, t.Number))
	}
}

func (s *State) cancelDeadlockProbe(t *Transaction) {
	if check := t.DeadlockCheck; check.GetDueTime() != 0 {
		s.timers.Delete(newTimer(check.DueTime, timerDeadlock, 0, t.Number))
		check.DueTime = 0
	}
}

func isLockWait(pending *enginepb.PendingOperation) bool {
	return pending.Kind == operationLock && len(pending.Groups) > 0
}

// findLockWait returns the last lock wait at or before Pending[index], continuing at the end of the list, or nil.
func (t *Transaction) findLockWait(index int) *enginepb.PendingOperation {
	for distance := range t.Pending {
		if pending := t.Pending[(index-distance+len(t.Pending))%len(t.Pending)]; isLockWait(pending) {
			return pending
		}
	}
	return nil
}

func (s *State) startDeadlockProbe(t *Transaction) {
	probe := &enginepb.DeadlockProbe{}
	hash := hashNumbers(uint64(s.root.Time), t.Number)
	probe.Interval, probe.FollowsDepth = t.DeadlockCheck.Interval, hash%randomHolderPeriod != 0
	s.queryWaitDepths(t, hash/randomHolderPeriod)
	t.DeadlockCheck.DueTime = 0
	s.scheduleDeadlockProbe(t, 2*time.Duration(t.DeadlockCheck.Interval)*time.Microsecond)
	s.handleHolderProbe(t.Number, 0, probe)
}

// handleHolderProbe continues a probe that has reached a transaction of this group. nextWait is zero, or 1 plus the
// operation that the probe must follow.
func (s *State) handleHolderProbe(number uint64, nextWait uint32, probe *enginepb.DeadlockProbe) {
	t := s.transactions.findRecord(number)
	if t == nil {
		return
	}
	start := slices.IndexFunc(probe.Waits, func(wait *enginepb.LockWait) bool {
		return int(wait.Home) == s.group && wait.Transaction == number
	})
	if start >= 0 {
		if t.FindPending(probe.Waits[start].Operation) != nil {
			victim := slices.MinFunc(probe.Waits[start:], compareLockWaits)
			cycle := probe.Waits[start:]
			cycle[slices.Index(cycle, victim)], cycle[0] = cycle[0], victim
			victim.TimeoutTime = getMaxVictimRank(victim, cycle[1:])
			// t may be on further cycles.
			s.scheduleDeadlockProbe(s.transactions.modifyRecord(number), firstProbeInterval)
			s.checkCycle(&enginepb.DeadlockProbe{Waits: cycle})
		}
		return
	}
	if s.convertToWalk(t, probe) {
		s.advanceWalk(t, nextWait, probe)
		return
	}
	pending := t.chooseLockWait(probe, nextWait, hashNumbers(s.hashProbe(probe), number))
	if pending != nil && len(probe.Waits) < maxProbeLength {
		probe.Waits = append(probe.Waits, s.newLockWait(t, pending))
		s.sendLockProbe(t, pending, probe)
	}
}

// chooseLockWait returns the lock wait that nextWait names or, if that is zero, that its depth or hash selects. It may be nil.
func (t *Transaction) chooseLockWait(probe *enginepb.DeadlockProbe, nextWait uint32, hash uint64) *enginepb.PendingOperation {
	if len(t.Pending) == 0 {
		return nil
	}
	if deepest := t.findDeepestWait(); deepest != nil && nextWait == 0 && probe.FollowsDepth {
		return deepest
	}
	pending := t.findLockWait(int(hash % uint64(len(t.Pending))))
	if nextWait != 0 {
		pending = t.FindPending(nextWait - 1)
	}
	if pending == nil || !isLockWait(pending) {
		return nil
	}
	return pending
}

func (s *State) newLockWait(t *Transaction, pending *enginepb.PendingOperation) *enginepb.LockWait {
	return &enginepb.LockWait{
		Home: uint32(s.group), Transaction: t.Number, Operation: pending.Id, TimeoutTime: s.getVictimRank(t, pending),
	}
}

func (s *State) sendLockProbe(t *Transaction, pending *enginepb.PendingOperation, probe *enginepb.DeadlockProbe) {
	s.sendMessage(int(pending.Groups[0]),
		&groupMessage{kind: kindProbeLock, transaction: t.Number, operationID: pending.Id, probe: probe})
}

// getVictimRank is equal for all waits of t, so that the probes through different branches choose the same victim.
func (s *State) getVictimRank(t *Transaction, wait *enginepb.PendingOperation) (timeoutTime int64) {
	timeoutTime = wait.TimeoutTime
	for _, pending := range t.Pending {
		if isLockWait(pending) {
			timeoutTime = min(timeoutTime, pending.TimeoutTime)
		}
	}
	return timeoutTime
}

// getMaxVictimRank returns the highest rank with which victim still precedes all otherWaits of its cycle.
func getMaxVictimRank(victim *enginepb.LockWait, otherWaits []*enginepb.LockWait) int64 {
	if len(otherWaits) == 0 {
		return math.MaxInt64
	}
	next := slices.MinFunc(otherWaits, compareLockWaits)
	tied := &enginepb.LockWait{Home: victim.Home, Transaction: victim.Transaction, TimeoutTime: next.TimeoutTime}
	if compareLockWaits(tied, next) < 0 {
		return next.TimeoutTime
	}
	return next.TimeoutTime - 1
}

// checkCycle visits the waits of a cycle again, and finally ends the first. A delayed probe may have joined waits that
// never existed together. If each is still pending, they all were when the probe returned. The TimeoutTime of the first
// wait is the result of getMaxVictimRank.
func (s *State) checkCycle(cycle *enginepb.DeadlockProbe) {
	victim := cycle.Waits[0]
	for ; len(cycle.Waits) > 0; cycle.Waits = cycle.Waits[:len(cycle.Waits)-1] {
		wait := cycle.Waits[len(cycle.Waits)-1]
		if int(wait.Home) != s.group {
			s.sendMessage(int(wait.Home), &groupMessage{kind: kindCheckCycle, probe: cycle})
			return
		}
		// The next step of an earlier victim may end this cycle too.
		t := s.transactions.findRecord(wait.Transaction)
		if t == nil || t.FindPending(wait.Operation) == nil || t.DeadlockCheck.GetIsVictim() {
			return
		}
		// A grant has raised the rank of the victim, so a later probe may have chosen another transaction.
		if wait == victim && s.getVictimRank(t, t.FindPending(wait.Operation)) > victim.TimeoutTime {
			return
		}
	}
	s.handleDeadlock(victim.Transaction, victim.Operation)
}

func compareLockWaits(a, b *enginepb.LockWait) int {
	return cmp.Or(cmp.Compare(a.TimeoutTime, b.TimeoutTime), cmp.Compare(a.Home, b.Home),
		cmp.Compare(a.Transaction, b.Transaction))
}

// handleLockProbe passes a probe from a waiter to another holder of its lock. A waiter that is compatible with
// the holders waits for the first of the queue instead.
func (s *State) handleLockProbe(waiter reference, operationID uint32, probe *enginepb.DeadlockProbe) {
	h := s.findParticipation(waiter).findHold(operationID)
	if h == nil || h.position == 0 {
		return
	}
	var lock enginepb.LockState
	loadRecord(&s.locks, h.address, &lock)
	if lock.HasContinuation {
		return // h may be waiting only for the work budget.
	}
	if h.position >= nonHolderPosition && s.isLockHolder(waiter, h.address) {
		// A grant under format version 3 has left h behind the waiters that its own transaction blocks.
		s.promoteLockWaiters(s.modifyParticipation(waiter), h.address)
		s.serveLockWaiters(s.newContinuation(timerLockWaiters, h.address))
		return
	}
	if p, first := s.findBlockingWaiter(&lock, h); first != nil && p.getReference() != waiter {
		s.sendMessage(p.home,
			&groupMessage{kind: kindProbeHolder, transaction: p.number, operationID: first.id + 1, probe: probe})
		return
	}
	hash := s.hashProbe(probe)
	if probe.Walk != nil {
		hash = hashNumbers(waiter, probe.Walk.Seed)
	}
	holder, exists := s.findListedHolder(h.address, waiter, probe)
	if !exists && hash%randomHolderPeriod != 0 {
		if p, upgrade := s.findOtherUpgrade(waiter, h); upgrade != nil {
			s.sendMessage(p.home,
				&groupMessage{kind: kindProbeHolder, transaction: p.number, operationID: upgrade.id + 1, probe: probe})
			return
		}
	}
	if !exists {
		holder, exists = s.chooseHolder(probe, h.address, hash, waiter)
	}
	if exists {
		home, number := splitReference(holder)
		s.sendMessage(home, &groupMessage{kind: kindProbeHolder, transaction: number, probe: probe})
	}
}

// findListedHolder returns the holder among the last waits of probe that closes the shortest cycle.
func (s *State) findListedHolder(address []byte, waiter reference, probe *enginepb.DeadlockProbe) (holder reference, exists bool) {
	for _, wait := range slices.Backward(probe.Waits[max(0, len(probe.Waits)-maxListedWaits):]) {
		holder = newReference(int(wait.Home), wait.Transaction)
		if holder != waiter && s.isLockHolder(holder, address) {
			return holder, true
		}
	}
	return 0, false
}

// findOtherUpgrade returns the upgrade that follows the upgrade h in the queue, or else the first one, or nil. Any two
// upgrades of a lock form a cycle. Pairing neighbors lets concurrent probes choose different victims.
func (s *State) findOtherUpgrade(waiter reference, h *hold) (*participation, *hold) {
	if !h.exclusive || !s.isLockHolder(waiter, h.address) {
		return nil, nil
	}
	for _, position := range []uint64{h.position + 1, 0} {
		item, exists := s.lockWaiters.SeekKey(s.hashAddress(h.address), position)
		if exists && item.Value != waiter && s.isLockHolder(item.Value, h.address) {
			if p, other := s.findWaiter(item); other.exclusive && bytes.Equal(other.address, h.address) {
				return p, other
			}
		}
	}
	return nil, nil
}

func (s *State) isLockHolder(transaction reference, address []byte) bool {
	p := s.findParticipation(transaction)
	return p != nil && p.sumGrants(address).lockCount > 0
}

// findBlockingWaiter returns the first waiter of the lock if both h and the holders are shared, and otherwise nil.
func (s *State) findBlockingWaiter(lock *enginepb.LockState, h *hold) (*participation, *hold) {
	if h.exclusive || lock.ExclusiveHoldCount > 0 {
		return nil, nil
	}
	item, exists := s.lockWaiters.SeekKey(s.hashAddress(h.address), 0)
	for ; exists; item, exists = s.lockWaiters.SeekKey(item.Key, item.Rank+1) {
		if p, first := s.findWaiter(item); bytes.Equal(first.address, h.address) {
			return p, first
		}
	}
	return nil, nil
}

func (s *State) chooseHolder(probe *enginepb.DeadlockProbe, address []byte, hash uint64, waiter reference) (holder reference, exists bool) {
	var item memory.Item
	if probe.FollowsDepth {
		item, exists = s.findDeepestHolder(address, hash, waiter)
	}
	if !exists {
		item, exists = s.findOtherHolder(&s.lockHolders, address, hash, waiter)
	}
	if !exists {
		item, exists = s.findOtherHolder(&s.lockHolders, address, 0, waiter)
	}
	return item.Value, exists
}

// findOtherHolder searches holders, which is State.lockHolders or State.waitingHolders.
func (s *State) findOtherHolder(holders *memory.Set, address []byte, minimumRank uint64, waiter reference) (memory.Item, bool) {
	addressHash := s.hashAddress(address)
	item, exists := holders.SeekKey(addressHash, minimumRank)
	for ; exists; item, exists = holders.SeekKey(addressHash, item.Rank+1) {
		if item.Value != waiter && s.isLockHolder(item.Value, address) {
			return item, true
		}
	}
	return memory.Item{}, false
}

func (s *State) handleDeadlock(number uint64, operationID uint32) {
	t, pending := s.expireOrModifyPending(number, operationID)
	if pending != nil {
		t.DeadlockCheck = cmp.Or(t.DeadlockCheck, &enginepb.DeadlockCheck{})
		t.DeadlockCheck.IsVictim = true
		s.recordTimeout(t, pending, deadlockDetail)
	}
}

// newHolderItem has a pseudorandom rank, so that a seek from a random rank selects a random holder.
func (s *State) newHolderItem(p *participation, h *hold) memory.Item {
	holder := p.getReference()
	return memory.Item{Key: s.hashAddress(h.address), Rank: hashNumbers(holder, uint64(h.id)), Value: holder}
}

// hashProbe returns the pseudorandom number for the next move of a probe. It is equal on all replicas.
func (s *State) hashProbe(probe *enginepb.DeadlockProbe) uint64 {
	hash := uint64(s.root.Time)
	if len(probe.Waits) > 0 {
		hash = hashNumbers(hash, newReference(int(probe.Waits[0].Home), probe.Waits[0].Transaction))
	}
	return hashNumbers(hash, uint64(len(probe.Waits)))
}

// hashNumbers has 63 bits, so that adding 1 cannot overflow.
func hashNumbers(first, second uint64) uint64 {
	var buffer [8]byte
	return xxh3.HashSeed(binary.LittleEndian.AppendUint64(buffer[:0], first), second) >> 1
}

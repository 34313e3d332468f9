package home

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// Timeouts alone do not resolve a deadlock: waits that begin together also end together, and all their transactions
// abort. A transaction that holds a lock and waits for another therefore starts probes, at growing intervals.
//
// A probe is one walk along the wait-for graph: from a transaction to one lock that it waits for, and on to one holder
// of that lock; see lock/deadlock.go. Its cost thus does not depend on how many transactions share a lock. A probe
// that returns to a transaction has found a cycle, and the transaction in it with the earliest lock timeout gets
// the timeout at once. The last transaction in that order is never chosen, so one of every deadlock continues.

const (
	FirstProbeInterval = 100 * time.Millisecond
	// The interval doubles up to steadyProbeInterval, or up to 1/steadyProbeCount of the time that remains of the wait.
	steadyProbeInterval = time.Second
	steadyProbeCount    = 64
	// A short wait is probed after a quarter of its remaining time, but not sooner than minProbeInterval.
	minProbeInterval = 5 * time.Millisecond
	// maxProbeLength limits the probes without an interval. The others continue as walks.
	maxProbeLength = 128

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
	remaining := time.Duration(s.GetDelay(core.GetTimeout(lastWait))) * time.Microsecond
	if s.AreTimersStopped() {
		remaining = max(remaining, 4*steadyProbeInterval) // The timeout cannot fire.
	}
	interval = max(minProbeInterval, min(interval, remaining/4, max(steadyProbeInterval, remaining/steadyProbeCount)))
	dueTime := s.Root.Time + interval.Microseconds()
	if check.DueTime == 0 || dueTime < check.DueTime {
		s.cancelDeadlockProbe(t)
		check.DueTime, check.Interval = dueTime, interval.Microseconds()
		s.timers.Insert(timers.New(dueTime, timers.Deadlock, 0, t.Number))
	}
}

func (s *State) cancelDeadlockProbe(t *Transaction) {
	if check := t.DeadlockCheck; check.GetDueTime() != 0 {
		s.timers.Delete(timers.New(check.DueTime, timers.Deadlock, 0, t.Number))
		check.DueTime = 0
	}
}

func isLockWait(pending *enginepb.PendingOperation) bool {
	return pending.Kind == progress.OperationLock && len(pending.Groups) > 0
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

// StartDeadlockProbe is called when the Deadlock of a transaction has fired.
func (s *State) StartDeadlockProbe(number uint64) {
	t := s.transactions.ModifyRecord(number)
	probe := &enginepb.DeadlockProbe{}
	hash := tables.HashNumbers(uint64(s.Root.Time), t.Number)
	probe.Interval, probe.FollowsDepth = t.DeadlockCheck.Interval, hash%exchange.RandomHolderPeriod != 0
	s.queryWaitDepths(t, hash/exchange.RandomHolderPeriod)
	t.DeadlockCheck.DueTime = 0
	s.scheduleDeadlockProbe(t, 2*time.Duration(t.DeadlockCheck.Interval)*time.Microsecond)
	s.HandleHolderProbe(t.Number, 0, probe)
}

// HandleHolderProbe continues a probe that has reached a transaction of this group. nextWait is zero, or 1 plus the
// operation that the probe must follow.
func (s *State) HandleHolderProbe(number uint64, nextWait uint32, probe *enginepb.DeadlockProbe) {
	t := s.transactions.FindRecord(number)
	if t == nil {
		return
	}
	start := slices.IndexFunc(probe.Waits, func(wait *enginepb.LockWait) bool {
		return int(wait.Home) == s.Group && wait.Transaction == number
	})
	if start >= 0 {
		if t.FindPending(probe.Waits[start].Operation) != nil {
			victim := slices.MinFunc(probe.Waits[start:], compareLockWaits)
			cycle := probe.Waits[start:]
			cycle[slices.Index(cycle, victim)], cycle[0] = cycle[0], victim
			victim.TimeoutTime = getMaxVictimRank(victim, cycle[1:])
			// t may be on further cycles.
			s.scheduleDeadlockProbe(s.transactions.ModifyRecord(number), FirstProbeInterval)
			s.CheckCycle(&enginepb.DeadlockProbe{Waits: cycle})
		}
		return
	}
	if s.convertToWalk(t, probe) {
		s.advanceWalk(t, nextWait, probe)
		return
	}
	pending := t.chooseLockWait(probe, nextWait, tables.HashNumbers(s.exchange.HashProbe(probe), number))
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
		Home: uint32(s.Group), Transaction: t.Number, Operation: pending.Id, TimeoutTime: s.getVictimRank(t, pending),
	}
}

func (s *State) sendLockProbe(t *Transaction, pending *enginepb.PendingOperation, probe *enginepb.DeadlockProbe) {
	s.exchange.SendMessage(int(pending.Groups[0]),
		&exchange.Message{Kind: exchange.KindProbeLock, Transaction: t.Number, OperationID: pending.Id, Probe: probe})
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

// CheckCycle visits the waits of a cycle again, and finally ends the first. A delayed probe may have joined waits that
// never existed together. If each is still pending, they all were when the probe returned. The TimeoutTime of the first
// wait is the result of getMaxVictimRank.
func (s *State) CheckCycle(cycle *enginepb.DeadlockProbe) {
	victim := cycle.Waits[0]
	for ; len(cycle.Waits) > 0; cycle.Waits = cycle.Waits[:len(cycle.Waits)-1] {
		wait := cycle.Waits[len(cycle.Waits)-1]
		if int(wait.Home) != s.Group {
			s.exchange.SendMessage(int(wait.Home), &exchange.Message{Kind: exchange.KindCheckCycle, Probe: cycle})
			return
		}
		// The next step of an earlier victim may end this cycle too.
		t := s.transactions.FindRecord(wait.Transaction)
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

func (s *State) handleDeadlock(number uint64, operationID uint32) {
	t, pending := s.expireOrModifyPending(number, operationID)
	if pending != nil {
		t.DeadlockCheck = cmp.Or(t.DeadlockCheck, &enginepb.DeadlockCheck{})
		t.DeadlockCheck.IsVictim = true
		s.recordTimeout(t, pending, deadlockDetail)
	}
}

// maxDepthQueries limits the waits whose depth one probe updates, apart from the deepest.
const maxDepthQueries = 8

// findDeepestWait returns nil unless a lock wait of t is known to have a depth above 1.
func (t *Transaction) findDeepestWait() *enginepb.PendingOperation {
	if deepestWait := t.DeadlockCheck.GetDeepestWait(); deepestWait != 0 {
		if pending := t.FindPending(deepestWait - 1); pending != nil && isLockWait(pending) {
			return pending
		}
	}
	return nil
}

// queryWaitDepths precedes a probe of t. hash selects the waits.
func (s *State) queryWaitDepths(t *Transaction, hash uint64) {
	if t.findLockWait(len(t.Pending)-1) == nil {
		return
	}
	deepest := t.findDeepestWait()
	if deepest == nil {
		s.setDepth(t, 1, 0)
	} else {
		s.setDepth(t, t.DeadlockCheck.Depth, deepest.Id)
		s.exchange.SendDepth(int(deepest.Groups[0]), exchange.KindQueryWaitDepth, t.Number, deepest.Id, t.DeadlockCheck.Depth)
	}
	for distance, queryCount := 0, 0; distance < len(t.Pending) && queryCount < maxDepthQueries; distance++ {
		if pending := t.Pending[(hash+uint64(distance))%uint64(len(t.Pending))]; pending != deepest && isLockWait(pending) {
			s.exchange.SendDepth(int(pending.Groups[0]), exchange.KindQueryWaitDepth, t.Number, pending.Id, 1)
			queryCount++
		}
	}
}

func (s *State) HandleWaitDepth(number uint64, operationID uint32, depth int64) {
	t := s.transactions.FindRecord(number)
	if t == nil || t.FindPending(operationID) == nil {
		return
	}
	if deepest := t.findDeepestWait(); deepest == nil || deepest.Id == operationID || depth >= t.DeadlockCheck.Depth {
		s.setDepth(s.transactions.ModifyRecord(number), depth, operationID)
	}
}

// setDepth stores the depth of t and reports it if necessary. operationID is the deepest wait if depth exceeds 1.
func (s *State) setDepth(t *Transaction, depth int64, operationID uint32) {
	check := t.DeadlockCheck
	if depth != check.Depth || check.HasNewLock {
		for _, group := range t.Participants {
			s.exchange.SendDepth(int(group), exchange.KindHolderDepth, t.Number, 0, depth)
		}
	}
	check.Depth, check.DeepestWait, check.HasNewLock = depth, 0, false
	if depth > 1 {
		check.DeepestWait = operationID + 1
	}
}

// A probe that has passed MaxListedWaits waits continues as a walk, which has a constant size
// and no limit on its length. Its moves depend only on its seed, the wait-for graph and its depths. A walk that returns to its
// start therefore repeats the same lap, and equal hashes of both laps show that all their waits existed together.
//
// A walk stops at a transaction whose pseudorandom priority exceeds that of its origin, because that transaction starts
// walks too. On a path of n waits, it thus makes about ln(n) moves on average. It also stops on a cycle that does not
// contain its start, which it recognizes by Brent's algorithm.

func getWalkPriority(transaction core.Reference) uint64 { return tables.HashNumbers(transaction, 0) }

// convertToWalk reports whether probe continues as a walk at t.
func (s *State) convertToWalk(t *Transaction, probe *enginepb.DeadlockProbe) bool {
	if probe.Interval == 0 {
		return false
	}
	if probe.Walk != nil && len(probe.Waits) > 0 {
		probe.Walk, probe.Interval = nil, 0
	} else if len(probe.Waits) >= exchange.MaxListedWaits {
		origin := core.NewReference(int(probe.Waits[0].Home), probe.Waits[0].Transaction)
		probe.Walk = &enginepb.DeadlockWalk{
			Seed: s.exchange.HashProbe(probe), Priority: getWalkPriority(origin), Start: core.NewReference(s.Group, t.Number),
		}
		probe.Waits = nil
	}
	return probe.Walk != nil
}

// advanceWalk is HandleHolderProbe for a walk.
func (s *State) advanceWalk(t *Transaction, nextWait uint32, probe *enginepb.DeadlockProbe) {
	walk, transaction := probe.Walk, core.NewReference(s.Group, t.Number)
	pending := t.chooseLockWait(probe, nextWait, tables.HashNumbers(walk.Seed, transaction))
	// The next step of an earlier victim may end this cycle too.
	if pending == nil || t.DeadlockCheck.GetIsVictim() {
		return
	}
	if t.DeadlockCheck != nil && getWalkPriority(transaction) > walk.Priority {
		s.scheduleDeadlockProbe(s.transactions.ModifyRecord(t.Number), time.Duration(probe.Interval)*time.Microsecond)
		return
	}
	if !s.TakeWork(len(t.Pending)) {
		message := &exchange.Message{Kind: exchange.KindProbeHolder, Transaction: t.Number, OperationID: nextWait, Probe: probe}
		s.exchange.DeferDeadlockMessage(s.Group, message)
		return
	}
	if walk.Length > 0 && !s.checkWalkPosition(walk, transaction) {
		return
	}
	walk.Length++
	walk.LapHash = tables.HashNumbers(tables.HashNumbers(walk.LapHash, transaction), uint64(pending.Id))
	addVictimCandidate(walk, s.newLockWait(t, pending))
	s.sendLockProbe(t, pending, probe)
}

// checkWalkPosition handles the end of a lap, and reports whether walk continues from transaction.
func (s *State) checkWalkPosition(walk *enginepb.DeadlockWalk, transaction core.Reference) bool {
	switch {
	case walk.FirstLapLength == walk.Length:
		if transaction == walk.Start && walk.LapHash == walk.FirstLapHash {
			walk.Victim.TimeoutTime = walk.MaxVictimRank
			s.CheckCycle(&enginepb.DeadlockProbe{Waits: []*enginepb.LockWait{walk.Victim}})
		}
		return false
	case walk.FirstLapLength > 0:
	case transaction == walk.Start:
		walk.FirstLapLength, walk.FirstLapHash = walk.Length, walk.LapHash
		walk.Length, walk.LapHash, walk.Victim = 0, 0, nil
	case transaction == walk.Checkpoint:
		return false
	case walk.Length&(walk.Length-1) == 0:
		walk.Checkpoint = transaction
	}
	return true
}

func addVictimCandidate(walk *enginepb.DeadlockWalk, wait *enginepb.LockWait) {
	switch {
	case walk.Victim == nil:
		walk.Victim, walk.MaxVictimRank = wait, math.MaxInt64
	case compareLockWaits(wait, walk.Victim) < 0:
		walk.Victim, walk.MaxVictimRank = wait, getMaxVictimRank(wait, []*enginepb.LockWait{walk.Victim})
	default:
		walk.MaxVictimRank = min(walk.MaxVictimRank, getMaxVictimRank(walk.Victim, []*enginepb.LockWait{wait}))
	}
}

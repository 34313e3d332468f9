package engine

import (
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// A probe that has passed maxListedWaits waits continues as a walk, which has a constant size
// and no limit on its length. Its moves depend only on its seed, the wait-for graph and its depths. A walk that returns to its
// start therefore repeats the same lap, and equal hashes of both laps show that all their waits existed together.
//
// A walk stops at a transaction whose pseudorandom priority exceeds that of its origin, because that transaction starts
// walks too. On a path of n waits, it thus makes about ln(n) moves on average. It also stops on a cycle that does not
// contain its start, which it recognizes by Brent's algorithm.

const maxListedWaits = 8

func getWalkPriority(transaction reference) uint64 { return hashNumbers(transaction, 0) }

// convertToWalk reports whether probe continues as a walk at t.
func (s *State) convertToWalk(t *Transaction, probe *enginepb.DeadlockProbe) bool {
	if probe.Interval == 0 {
		return false
	}
	if probe.Walk != nil && len(probe.Waits) > 0 {
		probe.Walk, probe.Interval = nil, 0
	} else if len(probe.Waits) >= maxListedWaits {
		origin := newReference(int(probe.Waits[0].Home), probe.Waits[0].Transaction)
		probe.Walk = &enginepb.DeadlockWalk{
			Seed: s.hashProbe(probe), Priority: getWalkPriority(origin), Start: newReference(s.group, t.Number),
		}
		probe.Waits = nil
	}
	return probe.Walk != nil
}

// advanceWalk is handleHolderProbe for a walk.
func (s *State) advanceWalk(t *Transaction, nextWait uint32, probe *enginepb.DeadlockProbe) {
	walk, transaction := probe.Walk, newReference(s.group, t.Number)
	pending := t.chooseLockWait(probe, nextWait, hashNumbers(walk.Seed, transaction))
	// The next step of an earlier victim may end this cycle too.
	if pending == nil || t.DeadlockCheck.GetIsVictim() {
		return
	}
	if t.DeadlockCheck != nil && getWalkPriority(transaction) > walk.Priority {
		s.scheduleDeadlockProbe(s.transactions.modifyRecord(t.Number), time.Duration(probe.Interval)*time.Microsecond)
		return
	}
	if !s.takeWork(len(t.Pending)) {
		message := &groupMessage{kind: kindProbeHolder, transaction: t.Number, operationID: nextWait, probe: probe}
		s.deferDeadlockMessage(s.group, message)
		return
	}
	if walk.Length > 0 && !s.checkWalkPosition(walk, transaction) {
		return
	}
	walk.Length++
	walk.LapHash = hashNumbers(hashNumbers(walk.LapHash, transaction), uint64(pending.Id))
	addVictimCandidate(walk, s.newLockWait(t, pending))
	s.sendLockProbe(t, pending, probe)
}

// deferDeadlockMessage stores a PROBE_HOLDER or a HOLDER_DEPTH from the group source.
func (s *State) deferDeadlockMessage(source int, message *groupMessage) {
	c := s.newContinuation(timerDeadlockWalk, message.encodeStored())
	c.group = uint32(source)
	s.deferContinuation(c)
	s.root.DeferredWalkCount++
}

func (s *State) resumeWalk(c continuation) {
	s.root.DeferredWalkCount--
	if message := s.decodeStoredGroupMessage(c.address); message.kind == kindHolderDepth {
		s.storeHolderDepth(int(c.group), message)
	} else {
		s.handleGroupMessage(s.group, message)
	}
}

// checkWalkPosition handles the end of a lap, and reports whether walk continues from transaction.
func (s *State) checkWalkPosition(walk *enginepb.DeadlockWalk, transaction reference) bool {
	switch {
	case walk.FirstLapLength == walk.Length:
		if transaction == walk.Start && walk.LapHash == walk.FirstLapHash {
			walk.Victim.TimeoutTime = walk.MaxVictimRank
			s.checkCycle(&enginepb.DeadlockProbe{Waits: []*enginepb.LockWait{walk.Victim}})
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

package home

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
)

// This file has the home's part of the rounds of package deadlock.

const deadlockDetail = "the wait was part of a deadlock"

// ConfirmLockRequest reports whether the transaction of r has not ended and, if r is a wait, still awaits its answer.
// It sets r.ReleaseSequence, because only the owner knows whether a step has cancelled a granted request.
func (s *State) ConfirmLockRequest(r *peerpb.LockRequest) bool {
	t := s.transactions.PeekRecord(r.Transaction, nil)
	if t == nil || t.Deleted || t.Phase == phaseFinished || t.Phase == phaseAborting || s.IsQuiesced() {
		return false
	}
	if t.CancellationCount > 0 && int(r.Owner) != s.Group {
		r.ReleaseSequence = s.exchange.GetStream(int(r.Owner)).LastSent
	}
	return !r.IsWaiting || slices.Contains(t.FindPending(r.Operation).GetGroups(), r.Owner)
}

// FailDeadlockVictim answers a lock wait with a timeout, unless it has ended or an upgrade has stopped the group.
func (s *State) FailDeadlockVictim(victim *enginepb.DeadlockVictim) {
	if s.IsQuiesced() {
		return
	}
	if t, pending := s.expireOrModifyPending(victim.Transaction, victim.Operation); len(pending.GetGroups()) > 0 {
		s.recordTimeout(t, pending, deadlockDetail)
	}
}

package home

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// A move first defers the steps that would change what its shards hold. It then freezes the listed transactions that are
// neither committing nor aborting. Nothing changes a frozen transaction, so it sends nothing.

func (s *State) isListed(number uint64) bool {
	return s.exchange.IsListed(core.NewReference(s.Group, number))
}

// listSuccessor lists the new transaction t if it inherits a reservation in a moving shard, which the source's list may lack.
// The shard would otherwise not settle while such transactions begin. t takes no step, so no other group has an answer for it.
func (s *State) listSuccessor(t *Transaction, kept []progress.Effect) {
	isMoving := func(e progress.Effect) bool { return s.IsMoving(e.GetShard()) }
	if slices.ContainsFunc(kept, isMoving) {
		s.addSuccessorToList(t)
	}
}

func (s *State) addSuccessorToList(t *Transaction) {
	if !s.IsMoving(keyspace.GetTransactionShard(t.Id)) && !s.exchange.IsInList(t.local.GetReference()) {
		s.exchange.AddToSourceList(t.local.GetReference())
	}
}

// isSettled reports whether t awaits no message of a commit or an abort.
func (t *Transaction) isSettled() bool { return !t.Deleted && IsReadyForMove(&t.Transaction, false) }

// hasFrozen reports whether the move has reached the phase that freezes this group. The source's export is its last message.
func (s *State) hasFrozen() bool {
	phase := s.GetMovePhase()
	return phase == core.MoveExported || phase == core.MoveFrozen && int(s.GetMove().Source) != s.Group
}

// IsFrozen reports whether the transaction with the given number is frozen.
func (s *State) IsFrozen(number uint64) bool {
	return s.hasFrozen() && s.isListed(number) && s.IsSettled(number)
}

// IsSettled reports whether the transaction with the given number is open, and awaits no message of a commit or an abort.
func (s *State) IsSettled(number uint64) bool {
	t := s.transactions.PeekRecord(number, &s.peeked)
	return t != nil && t.isSettled()
}

// IsIDFrozen reports whether a move makes a command for the transaction with the given id void.
func (s *State) IsIDFrozen(id string) bool {
	if s.Root.Handover == nil {
		return false
	}
	number, isOpen := s.FindTransactionNumber(id)
	return !s.ServesShard(keyspace.GetTransactionShard(id)) || isOpen && s.IsFrozen(number)
}

// stallIfFrozen reports whether t is frozen, and then has ResumeStalled visit it.
func (s *State) stallIfFrozen(t *Transaction) bool {
	isFrozen := s.isListed(t.Number) && s.hasFrozen() && t.isSettled()
	if isFrozen {
		s.stalled.Insert(t.Number)
	}
	return isFrozen
}

// StallTransaction has ResumeStalled visit the transaction with the given number.
func (s *State) StallTransaction(number uint64) { s.stalled.Insert(number) }

// deferStep reports whether step must follow the decision of the move. The leader then executes it again.
func (s *State) deferStep(t *Transaction, step *progress.Step) bool {
	isWellFormed := !step.IsMalformed && !step.IsCompletionMalformed
	if !s.exchange.IsInList(t.local.GetReference()) && (!isWellFormed || !step.NamesShard(s.MovingShards.Contains)) {
		return false
	}
	// A program that begins by disabling cancellation can never be cancelled.
	t.CancellationDisabled = t.CancellationDisabled || t.OperationCount == 0 && step.CancellationDisabled && isWellFormed
	t.Runnable = true
	s.stalled.Insert(t.Number)
	return true
}

// ResumeStalled reports the work of the stalled transactions to the leader, after the decision of a move.
func (s *State) ResumeStalled() {
	numbers := slices.Collect(s.stalled.Scan)
	s.stalled.Clear()
	for _, number := range numbers {
		if t := s.transactions.FindRecord(number); t != nil {
			s.scheduleReview(t)
			if t.IsRunnable() {
				s.reportRunnable(t)
			}
			for _, pending := range t.Pending {
				if IsFetch(pending) {
					s.reportFetch(&s.report.ResumedFetches, t, pending)
				}
			}
		}
		s.FinishCommand()
	}
}

// removeEmptyParticipants keeps a commit from waiting for a group that has no shard any more, and may have been removed.
func (s *State) removeEmptyParticipants(t *Transaction) {
	if t.CanMigrate() {
		t.Participants = slices.DeleteFunc(t.Participants, func(group uint32) bool { return s.ShardMap.CountShards(int(group)) == 0 })
	}
}

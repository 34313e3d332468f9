package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// The kinds of items in State.leaderWork. The values are part of the snapshot format.
const (
	workTransaction    = 0
	workScheduledStart = 1
	workStartCheck     = 2
)

// IsFetch reports whether the leader has to send a request for operation.
func IsFetch(operation *enginepb.PendingOperation) bool { return operation.Kind == operationFetch }

// transactionSummary is what a transaction adds to State.leaderWork and State.localParticipationCount.
type transactionSummary struct {
	needsLeader        bool
	participationCount int8
}

func (t *Transaction) getSummary() (summary transactionSummary) {
	if t.deleted {
		return summary
	}
	summary.needsLeader = t.IsRunnable() || t.NeedsDecision() || slices.ContainsFunc(t.Pending, IsFetch)
	if len(t.local.holds)+len(t.local.effects) > 0 {
		summary.participationCount = 1
	}
	return summary
}

// updateSummaries is called when the cell of t is written or deleted. Most transactions have a cell only while they
// are suspended, and so never enter leaderWork.
func (s *State) updateSummaries(t *Transaction) {
	summary, item := t.getSummary(), memory.Item{Key: workTransaction, Rank: t.Number}
	if summary.needsLeader && !t.stored.needsLeader {
		s.leaderWork.Insert(item)
	} else if !summary.needsLeader && t.stored.needsLeader {
		s.leaderWork.Delete(item)
	}
	s.localParticipationCount += int(summary.participationCount - t.stored.participationCount)
	t.stored = summary
}

// ListLeaderWork returns the numbers of the transactions that wait for a step, a fetch or a decision, and
// the sequences of the scheduled starts.
func (s *State) ListLeaderWork() (transactions, scheduledStarts []uint64) {
	s.transactions.flushRecords()
	return s.listWork(workTransaction), s.listWork(workScheduledStart)
}

// ListScheduledStarts returns the sequences of the scheduled starts.
func (s *State) ListScheduledStarts() []uint64 { return s.listWork(workScheduledStart) }

// ListStartChecks returns the sequences of the starts that wait for a StartCheck.
func (s *State) ListStartChecks() []uint64 { return s.listWork(workStartCheck) }

func (s *State) listWork(kind uint64) (subjects []uint64) {
	for item, exists := s.leaderWork.SeekKey(kind, 0); exists; item, exists = s.leaderWork.SeekKey(kind, item.Rank+1) {
		subjects = append(subjects, item.Rank)
	}
	return subjects
}

// scheduleStart keeps a start until the leader has admitted it: only the leader can look up its ID.
func (s *State) scheduleStart(start *enginepb.Start) {
	sequence := s.takeSequence()
	s.storeScheduledStart(sequence, start)
	s.result.ScheduledStarts = append(s.result.ScheduledStarts, sequence)
}

func (s *State) storeScheduledStart(sequence uint64, start *enginepb.Start) {
	var key numberKey
	s.scheduledStarts.Put(key.encodeKey(sequence), s.encodeMessage(start))
	s.leaderWork.Insert(memory.Item{Key: workScheduledStart, Rank: sequence})
}

// GetScheduledStart returns a copy of a scheduled start, or nil if it is resolved.
func (s *State) GetScheduledStart(sequence uint64) *enginepb.Start {
	var key numberKey
	encoded, exists := s.scheduledStarts.Get(key.encodeKey(sequence))
	if !exists {
		return nil
	}
	start := &enginepb.Start{}
	decodeMessage(slices.Clone(encoded), start)
	return start
}

func (s *State) removeScheduledStart(sequence uint64) {
	start := s.GetScheduledStart(sequence)
	if start == nil {
		return
	}
	s.releaseID(start)
	var key numberKey
	s.scheduledStarts.Delete(key.encodeKey(sequence))
	s.leaderWork.Delete(memory.Item{Key: workScheduledStart, Rank: sequence})
}

// ListTransactionWork returns, in order, up to limit numbers of at least first whose transactions wait for the
// leader. A series of calls that begins with 0 covers every transaction that has waited throughout.
func (s *State) ListTransactionWork(first uint64, limit int) (numbers []uint64) {
	if first == 0 {
		s.transactions.flushRecords()
	}
	for len(numbers) < limit {
		item, exists := s.leaderWork.SeekKey(workTransaction, first)
		if !exists {
			break
		}
		numbers, first = append(numbers, item.Rank), item.Rank+1
	}
	return numbers
}

package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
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

func (t *Transaction) writeIndexes(s *State) {
	item := memory.Item{Key: workTransaction, Rank: t.Number}
	if t.IsRunnable() || t.NeedsDecision() || slices.ContainsFunc(t.Pending, IsFetch) {
		s.leaderWork.Insert(item)
	} else if t.stored {
		s.leaderWork.Delete(item)
	}
}

// ListLeaderWork returns the numbers of the transactions that wait for a step, a fetch or a decision, and
// the sequences of the scheduled starts.
func (s *State) ListLeaderWork() (transactions, scheduledStarts []uint64) {
	s.transactions.flushCache(s)
	return s.listWork(workTransaction), s.listWork(workScheduledStart)
}

// ListStartChecks returns the sequences of the starts that wait for a StartCheck.
func (s *State) ListStartChecks() []uint64 { return s.listWork(workStartCheck) }

func (s *State) listWork(kind uint64) (subjects []uint64) {
	for item, exists := s.leaderWork.SeekKey(kind, 0); exists; item, exists = s.leaderWork.SeekKey(kind, item.Rank+1) {
		subjects = append(subjects, item.Rank)
	}
	return subjects
}

// scheduleStart keeps a start until the leader has admitted it: only the leader can look up its ID.
func (s *State) scheduleStart(start *enginepb.Start, mayHaveRunInSource bool) {
	start.MayHaveRunInSource = mayHaveRunInSource
	sequence := s.takeSequence()
	var key numberKey
	s.scheduledStarts.Put(key.encodeKey(sequence), s.encodeMessage(start))
	s.leaderWork.Insert(memory.Item{Key: workScheduledStart, Rank: sequence})
	s.result.ScheduledStarts = append(s.result.ScheduledStarts, sequence)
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
	if s.precedesResumption(sequence) && s.GetFormatVersion() >= formatversion.StartReservations {
		start.MayHaveRunInSource = true
	}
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
		s.transactions.flushCache(s)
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

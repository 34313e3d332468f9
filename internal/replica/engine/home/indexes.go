package home

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// indexTransaction adds t, which has just opened in this group, to the indexes of this role.
func (s *State) indexTransaction(t *Transaction) {
	s.scheduleSourceAbort(t)
	s.transactionNumbers.Insert(hashID(t.Id), t.Number)
	s.indexDeadline(t.Phase, t.GetDeadline(), t.Number)
	s.indexOptionalFields(t)
}

func (s *State) indexDeadline(phase enginepb.Phase, deadline int64, number uint64) {
	if phase == phaseAborting {
		s.abortedDeadlines.Insert(memory.Event{Time: uint64(deadline), Subject: number})
	} else {
		s.timers.InsertDeadline(deadline, number)
	}
}

func (s *State) indexOptionalFields(t *Transaction) {
	s.extensions.addTransaction(t)
	if t.GetCommittedStageCount() > 0 {
		s.laterStages.Insert(t.Number)
	}
}

// GetStoredTransactionCount returns the number of transactions in a snapshot that has been loaded.
func (s *State) GetStoredTransactionCount() int { return s.transactions.GetCount() }

// BuildIndexes adds the transactions of a snapshot, and their holds, to the derived indexes of all roles. The parts of
// indexTransaction run concurrently.
func (s *State) BuildIndexes() {
	s.transactionNumbers.Reserve(s.GetStoredTransactionCount())
	s.transactions.BuildIndexes(tables.Indexer[*Transaction]{
		Prefetch: func(queue *memory.PrefetchQueue, t *Transaction) { s.participant.AddIndexPrefetch(queue, &t.local) },
		Add: func(t *Transaction) {
			s.indexOptionalFields(t)
			s.catalog.IndexStart(&t.Transaction, 1)
			s.localParticipationCount += int(t.stored.participationCount)
			s.participant.IndexHolds(&t.local)
		},
	}, s.indexStoredIDs, s.indexStoredDeadlines)
}

func (s *State) indexStoredIDs(cells memory.Cells) {
	type numberedID struct{ idHash, number uint64 }
	var queue memory.PrefetchQueue
	batch := make([]numberedID, 0, tables.PrefetchBatchSize)
	insertBatch := func() {
		queue.Flush()
		for _, item := range batch {
			s.transactionNumbers.Insert(item.idHash, item.number)
		}
		batch = batch[:0]
	}
	for number, cell := range cells {
		_, content := tables.SplitCell(cell)
		idHash := hashID(readTransactionID(content))
		queue.Add(s.transactionNumbers.GetRegion(idHash))
		batch = append(batch, numberedID{idHash, number})
		if len(batch) == cap(batch) {
			insertBatch()
		}
	}
	insertBatch()
}

func (s *State) indexStoredDeadlines(cells memory.Cells) {
	for number, cell := range cells {
		_, content := tables.SplitCell(cell)
		phase, deadline := readPhaseAndDeadline(content)
		s.indexDeadline(phase, deadline, number)
	}
}

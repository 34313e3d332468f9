package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

const (
	// An entry decodes preloadedPerEntry of the at most maxPreloadedCount records of a move.
	preloadedPerEntry = 512
	maxPreloadedCount = 8192
)

// movePreload decodes the records of a move before its pause. The source scans them five times, and would otherwise read them
// from disk each time. It is not replicated, and affects no result.
type movePreload struct {
	moveNumber   uint64
	transactions []core.Reference
}

// preloadMovingRecords decodes up to count records, if this group is the source of a move that has not listed them yet.
func (s *State) preloadMovingRecords(count int) {
	handover, preload := s.shared.Root.Handover, &s.movePreload
	move := s.shared.GetMove()
	if move == nil || int(move.Source) != s.shared.Group || s.shared.HasSourceListed() || handover.Precopy.GetRemainingVisitCount() > 0 {
		return
	}
	if preload.moveNumber != handover.MoveNumber {
		preload.moveNumber, preload.transactions = handover.MoveNumber, nil
		for _, shard := range move.Shards {
			preload.transactions = append(preload.transactions, s.holds.ListShardTransactions(int(shard), 0, maxPreloadedCount-len(preload.transactions))...)
		}
	}
	// The entry's meter is replicated, so these loads get their own.
	defer func(loads tables.LoadMeter) { s.shared.Loads = loads }(s.shared.Loads)
	s.shared.Loads.BeginEntry()
	for batch := range slices.Chunk(preload.transactions[:min(count, len(preload.transactions))], tables.PrefetchBatchSize) {
		if !s.shared.Loads.HasBudget() {
			return
		}
		preload.transactions = preload.transactions[len(batch):]
		movedRows{s}.PrefetchTransactions(batch)
		for _, transaction := range batch {
			s.holds.FindParticipation(transaction)
		}
		s.releaseRecords()
	}
}

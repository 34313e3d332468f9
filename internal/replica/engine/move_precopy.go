package engine

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// This file implements handover.PrecopiedRows, which documents the methods.

func (r movedRows) SelectPrecopies(shard int, first core.Reference, limit int) (selected []*enginepb.PrecopiedTransaction, next core.Reference) {
	s, shards := r.state, keyspace.NewShardSet(uint32(shard))
	s.flushRows()
	transactions := s.holds.ListShardTransactions(shard, first, limit+1)
	if len(transactions) > limit {
		transactions, next = transactions[:limit], transactions[limit]
	}
	for batch := range slices.Chunk(transactions, tables.PrefetchBatchSize) {
		r.PrefetchTransactions(batch)
		for _, transaction := range batch {
			p := s.holds.PeekParticipation(transaction)
			isSettled := (p.Transaction == nil || home.IsReadyForMove(p.Transaction, false)) && s.participant.IsSettled(p, holds.ShardFilter{IncludesShard: shards.Contains})
			if copied := describeReservations(p, shards); copied != nil && isSettled {
				selected = append(selected, copied)
			}
		}
	}
	return selected, next
}

// describeReservations returns nil unless all rows of p in shards are granted reservations.
func describeReservations(p *holds.Participation, shards *keyspace.ShardSet) *enginepb.PrecopiedTransaction {
	if p.IsMovingWith(shards) {
		return nil
	}
	copied := &enginepb.PrecopiedTransaction{Reference: p.GetReference()}
	for _, h := range p.Holds {
		switch _, isMoved := (holds.ShardFilter{IncludesShard: shards.Contains}).SelectPart(h); {
		case !isMoved:
			copied.HasRemainingHolds = true
		case h.Kind != progress.OperationReserve || h.Position != 0:
			return nil
		default:
			copied.Reservations = append(copied.Reservations, &enginepb.PrecopiedReservation{Operation: h.ID, Address: bytes.Clone(h.Address), Amount: h.Amount})
		}
	}
	return copied
}

func (r movedRows) ToggleHidden(shard int, transaction core.Reference) {
	r.state.holds.ToggleHidden(shard, transaction)
}

func (r movedRows) PrefetchTransactions(transactions []core.Reference) {
	for _, transaction := range transactions {
		r.state.holds.AddPrefetch(transaction)
	}
	r.state.prefetchRecords()
}

func (r movedRows) IsSettled(number uint64) bool { return r.state.home.IsSettled(number) }

func (r movedRows) CommitPrecopy(move *enginepb.Move, copied *enginepb.PrecopiedTransaction) {
	s := r.state
	switch uint32(s.shared.Group) {
	case move.Source:
		p := s.holds.ModifyParticipation(copied.Reference)
		for _, reservation := range copied.Reservations {
			p.RemoveHold(p.FindHold(reservation.Operation))
		}
		if p.Transaction == nil && len(p.Holds) == 0 {
			s.holds.FlushDeferredAnswers(copied.Reference)
			s.holds.DeleteParticipation(p)
		}
	case move.Target:
		p := s.holds.ModifyOrCreateParticipation(copied.Reference)
		for _, reservation := range copied.Reservations {
			h := p.AllocateHold()
			h.Request = progress.Request{ID: reservation.Operation, Kind: progress.OperationReserve, Address: reservation.Address, Amount: reservation.Amount}
			p.InsertHold(h)
		}
	}
	if group, number := core.SplitReference(copied.Reference); group == s.shared.Group {
		s.home.ApplyMovedReservations(move, number, copied.HasRemainingHolds)
	}
}

func (r movedRows) FinishMove() {
	if s := r.state; s.shared.ShardMap.CountShards(s.shared.Group) == 0 {
		s.participant.DeleteIdleParticipations()
	}
}

// addReservations adds those of p to the existing elements of amounts, which is keyed by address.
func addReservations(amounts map[string]int64, p *holds.Participation) {
	for _, h := range p.Holds {
		if _, exists := amounts[string(h.Address)]; exists && h.IsReservation() {
			amounts[string(h.Address)] += h.Amount
		}
	}
}

// checkReservedAmounts stops a move whose target would derive other reserved amounts than the source has.
func (s *State) checkReservedAmounts(exportedAmounts map[string]int64) error {
	for _, address := range slices.Sorted(maps.Keys(exportedAmounts)) {
		if amount := s.accounts.GetTentativeAmounts([]byte(address)).Reserved; amount != exportedAmounts[address] {
			return fmt.Errorf("the reservations of %s have the sum %d, expected %d", core.DescribeAddress([]byte(address)), exportedAmounts[address], amount)
		}
	}
	return nil
}

// checkPrecopies requires that no transaction has changed without the resolution of its pre-copy. It returns the differences
// between the reserved amounts and the holds.
func (s *State) checkPrecopies(c *core.Checker) (differences *accounts.Table) {
	differences = &accounts.Table{}
	differences.AttachData(nil)
	precopy, group := s.shared.Root.Handover.GetPrecopy(), uint32(s.shared.Group)
	var visible []core.Reference
	if precopy != nil {
		visible = s.holds.ListShardTransactions(int(precopy.Move.Shards[0]), 0, math.MaxInt32)
	}
	for copied := range s.handover.VisitPrecopies {
		if group == precopy.Move.Source {
			_, isVisible := slices.BinarySearch(visible, copied.Reference)
			c.Require(!isVisible, "reference %#x is pre-copied, but not hidden", copied.Reference)
			actual := describeReservations(s.holds.PeekParticipation(copied.Reference), keyspace.NewShardSet(precopy.Move.Shards...))
			c.Require(slices.EqualFunc(actual.GetReservations(), copied.Reservations, func(a, b *enginepb.PrecopiedReservation) bool { return proto.Equal(a, b) }),
				"reference %#x has the reservations %v, but the pre-copy %v", copied.Reference, actual, copied)
		}
		if home, number := core.SplitReference(copied.Reference); precopy.IsCommitted && home == s.shared.Group {
			c.Require(s.home.IsSettled(number), "transaction %d has begun to end before the commit of its pre-copy", number)
		}
	}
	for _, sum := range s.handover.ListPrecopiedAmounts() {
		if precopy.IsCommitted && group == precopy.Move.Source {
			differences.GetAccount(sum.Address).Reserved = -sum.Amount
		} else if precopy.IsCommitted {
			differences.GetAccount(sum.Address).Reserved = sum.Amount
		}
	}
	return differences
}

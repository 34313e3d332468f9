package engine

import (
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

// movedRows implements handover.Rows, which documents the methods. This file has those that only the source calls.
type movedRows struct{ state *State }

// flushRows makes the indexes by shard and the data store exact, between two commands.
func (s *State) flushRows() {
	s.releaseRecords()
	s.registry.FlushRecords()
	s.accounts.EndEntry()
}

func (r movedRows) CountTransactions(shards []uint32, limit int) (counts []int) {
	r.state.flushRows()
	for _, shard := range shards {
		counts = append(counts, r.state.holds.CountShardTransactions(int(shard), limit))
	}
	return counts
}

func (r movedRows) ListTransactions(shards *keyspace.ShardSet) (transactions []core.Reference, topics [][]byte) {
	r.state.preloadMovingRecords(maxPreloadedCount)
	r.state.flushRows()
	topicSet := map[string]bool{}
	r.state.holds.ScanParticipations(shards.ListShards(), func(p *holds.Participation) {
		transactions = append(transactions, p.GetReference())
		for _, h := range p.Holds {
			for c := range h.VisitCases {
				if progress.IsTopic(c.Address) && !topicSet[string(c.Address)] && p.IsMovingWith(shards) {
					topicSet[string(c.Address)] = true
				}
			}
		}
	})
	for _, topic := range slices.Sorted(maps.Keys(topicSet)) {
		topics = append(topics, []byte(topic))
	}
	return transactions, topics
}

func (r movedRows) RemoveUnsettled(shards *keyspace.ShardSet) {
	s := r.state
	s.flushRows()
	s.shared.RenewBudget()
	for _, shard := range shards.ListShards() {
		isSettled, single := s.channel.IsShardSettled(shard), keyspace.NewShardSet(shard)
		s.holds.ScanParticipations([]int{shard}, func(p *holds.Participation) {
			isMoving := p.IsMovingWith(single)
			isSettled = isSettled && s.exchange.IsListed(p.GetReference()) && (p.Transaction == nil || home.IsReadyForMove(p.Transaction, isMoving)) &&
				s.participant.IsSettled(p, holds.ShardFilter{IncludesShard: single.Contains, IncludesTransaction: isMoving})
		})
		if !isSettled {
			shards.Remove(shard)
		}
	}
}

func (r movedRows) HasPrepares() bool {
	return r.state.participant.HasPrepares() || r.state.holds.GetDeferredAnswerCount() > 0
}

func (r movedRows) HasDeferredSuccessors() bool { return r.state.tasks.ContainsKind(tasks.Successor) }

func (r movedRows) ExportMove(move *enginepb.Move, send func(*exportpb.Batch)) ([]*enginepb.MoveExport, error) {
	s, shards := r.state, keyspace.NewShardSet(move.Shards...)
	exports := make([]*enginepb.MoveExport, s.shared.GroupCount)
	for group := range exports {
		exports[group] = &enginepb.MoveExport{}
	}
	if len(move.Shards) == 0 {
		return exports, nil
	}
	target, movedHolds := exports[move.Target], map[core.Reference]*enginepb.MovedHolds{}
	reservedAmounts := map[string]int64{}
	for _, sum := range s.handover.ListPrecopiedAmounts() {
		reservedAmounts[string(sum.Address)] = sum.Amount
	}
	var numbers []uint64
	var splitTransactions []core.Reference
	s.holds.ScanParticipations(shards.ListShards(), func(p *holds.Participation) {
		addReservations(reservedAmounts, p)
		moved := p.DescribeMovedHolds(shards)
		movedHolds[p.GetReference()] = moved
		if len(moved.SplitOperations) > 0 {
			splitTransactions = append(splitTransactions, p.GetReference())
		}
		if !p.IsMovingWith(shards) {
			exports[p.Home].MovedHolds = append(exports[p.Home].MovedHolds, moved)
			return
		}
		numbers = append(numbers, p.Number)
	})
	if err := s.checkReservedAmounts(reservedAmounts); err != nil {
		return nil, err
	}
	slices.Sort(numbers)
	for _, export := range exports {
		export.Transactions, export.PublicationSequence = numbers, s.shared.Root.PublicationSequence
	}
	target.MonotonicTime = s.shared.Root.MonotonicTime
	target.Grants = s.selectMovedGrants(shards, false)
	err := s.exportShards(s.catalog.DescribeCatalog(), shards, s.newShardScanner(shards), func(batch *exportpb.Batch) error {
		for _, row := range batch.Transactions {
			home.ApplyMovedHoldsToRow(move, movedHolds[core.NewReference(s.shared.Group, row.Number)], row)
		}
		send(batch)
		return nil
	})
	// The cases that stay may be granted before the commit, and must then be tentative.
	for _, transaction := range splitTransactions {
		for _, operationID := range movedHolds[transaction].SplitOperations {
			s.holds.ModifyParticipation(transaction).FindHold(operationID).Exclusive = true
		}
		s.releaseRecords()
	}
	return exports, err
}

// selectMovedGrants returns the diverted answers that grant a key of shards.
func (s *State) selectMovedGrants(shards *keyspace.ShardSet, removes bool) []*enginepb.DivertedMessage {
	return s.exchange.SelectDiverted(func(transaction core.Reference, message *exchange.Message) bool {
		h := s.holds.PeekParticipation(transaction).FindHold(message.Choice.GetOperation())
		if message.Kind != exchange.KindAnswer || h == nil || h.Position != 0 {
			return false
		}
		_, isMoved := holds.ShardFilter{IncludesShard: shards.Contains}.SelectPart(h)
		return isMoved
	}, removes)
}

func (s *State) newShardScanner(shards *keyspace.ShardSet) ValueScanner {
	return func(visit func(address, stored []byte)) error {
		for _, address := range s.shared.Data.ListAddresses(shards) {
			visit(address, s.shared.Data.Get(address))
		}
		return nil
	}
}

// removeShards deletes what exportShards exports, and everything that follows from it. It ends no transaction and answers no
// request. What a removed transaction holds in other shards stays, under the reference that translate returns.
func (s *State) removeShards(shards *keyspace.ShardSet, translate func(core.Reference) core.Reference) {
	s.flushRows()
	s.home.RemoveShards(shards, func(p *holds.Participation, removesTransaction bool) {
		var successor core.Reference
		if removesTransaction {
			successor = translate(p.GetReference())
			s.holds.FlushDeferredAnswers(p.GetReference())
		}
		s.participant.RemoveShardHolds(p, shards, successor)
	})
	s.participant.RemoveShards(shards)
	s.restoration.RemoveShards(shards.ListShards())
	s.flushRows()
	for _, address := range s.shared.Data.ListAddresses(shards) {
		s.shared.Data.Put(address, nil)
	}
}

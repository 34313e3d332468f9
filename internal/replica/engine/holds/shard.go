package holds

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// AppendShards appends those of the holds and effects. A hold belongs to the shard of its key, and a waiting SELECT to
// those of its channel keys. Its cases on topics belong to the shard of its transaction.
func (p *Participation) AppendShards(shards []int) []int {
	for _, h := range p.Holds {
		if shard, exists := h.getShard(); exists {
			shards = append(shards, shard)
		}
		for c := range h.VisitCases {
			if !progress.IsTopic(c.Address) {
				shards = append(shards, keyspace.GetShard(c.Address))
			}
		}
	}
	for i := range p.Effects {
		shards = append(shards, p.Effects[i].GetShard())
	}
	return shards
}

// getShard has no result for a waiting SELECT, or for an imported rejection of a message that no longer exists.
func (h *Hold) getShard() (shard int, exists bool) {
	if h.Kind != progress.OperationSelect {
		return keyspace.GetShard(h.Address), true
	}
	return int(h.messageShard) - 1, h.messageShard != 0
}

// SetMessageAddress assigns a granted SELECT to the shard of its message.
func (h *Hold) SetMessageAddress(address []byte) {
	h.messageShard = uint16(1 + keyspace.GetShard(address))
}

// ShardFilter selects the parts of holds that belong to some shards.
type ShardFilter struct {
	IncludesShard func(shard int) bool
	// IncludesTransaction selects the cases on topics.
	IncludesTransaction bool
}

// SelectPart returns a copy of h with the selected cases, and whether anything of h is selected.
func (f ShardFilter) SelectPart(h *Hold) (part Hold, exists bool) {
	part = *h
	if shard, _ := h.getShard(); len(h.Cases) == 0 {
		return part, f.IncludesShard(shard)
	}
	part.Cases, part.Selectors = nil, ""
	reader := wire.NewReader(h.Cases)
	for i, c := range h.AppendCases(nil) {
		reader.Next()
		if isTopic := progress.IsTopic(c.Address); isTopic && f.IncludesTransaction || !isTopic && f.IncludesShard(keyspace.GetShard(c.Address)) {
			part.Cases = append(part.Cases, h.Cases[reader.Start:reader.End]...)
			if h.Selectors != "" {
				part.Selectors += h.Selectors[i : i+1]
			}
		}
	}
	if !f.IncludesTransaction {
		part.TopicWaits = nil
	}
	part.Exclusive = h.Exclusive || len(part.Cases) < len(h.Cases) // See NeedsConfirmation.
	return part, len(part.Cases) > 0
}

// ListShardReferences returns the transactions of other groups that have a hold or an effect in shards.
func (s *State) ListShardReferences(shards []int) []core.Reference {
	return s.participations.ListShardNumbers(shards)
}

// IsMovingWith reports whether the transaction of p belongs to this group and to shards.
func (p *Participation) IsMovingWith(shards *keyspace.ShardSet) bool {
	return p.Transaction != nil && shards.Contains(keyspace.GetTransactionShard(p.Transaction.Id))
}

// DescribeMovedHolds tells which holds of p a move of shards takes along.
func (p *Participation) DescribeMovedHolds(shards *keyspace.ShardSet) *enginepb.MovedHolds {
	moved, filter := &enginepb.MovedHolds{Transaction: p.Number}, ShardFilter{shards.Contains, p.IsMovingWith(shards)}
	for _, h := range p.Holds {
		part, isMoved := filter.SelectPart(h)
		if isMoved {
			moved.Operations = append(moved.Operations, h.ID)
		}
		isSplit := isMoved && len(part.Cases) < len(h.Cases)
		if isSplit {
			moved.SplitOperations = append(moved.SplitOperations, h.ID)
		}
		moved.HasRemainingHolds = moved.HasRemainingHolds || isSplit || !isMoved
	}
	return moved
}

// PostponeIfListed reports whether a move has listed the transaction of p, and then sets a timer that follows its decision.
// The wait may be split or merged by then, so it must not end before.
func (s *State) PostponeIfListed(p *Participation, kind timers.Kind, operationID uint32) bool {
	isListed := s.exchange.IsListed(p.GetReference())
	if isListed {
		s.timers.Postpone(timers.New(0, kind, operationID, p.GetReference()))
	}
	return isListed
}

// CountShardTransactions returns the number of transactions that ScanParticipations visits for shard, but at most limit.
func (s *State) CountShardTransactions(shard, limit int) int {
	return len(s.ListShardTransactions(shard, 0, limit))
}

// ListShardTransactions returns up to limit of those transactions in ascending order, beginning at first. It reads no record.
func (s *State) ListShardTransactions(shard int, first core.Reference, limit int) (transactions []core.Reference) {
	for number := range s.home.VisitShardNumbers(shard) {
		if len(transactions) == limit {
			break
		} else if transaction := core.NewReference(s.Group, number); transaction >= first {
			transactions = append(transactions, transaction)
		}
	}
	localCount := len(transactions)
	for transaction := range s.participations.VisitShardNumbers(shard) {
		if len(transactions) == localCount+limit {
			break
		} else if transaction >= first {
			transactions = append(transactions, transaction)
		}
	}
	slices.Sort(transactions)
	return transactions[:min(limit, len(transactions))]
}

// ToggleHidden hides the record of transaction from the lists and scans of shard, or shows it again.
func (s *State) ToggleHidden(shard int, transaction core.Reference) {
	if home, number := core.SplitReference(transaction); home == s.Group {
		s.home.ToggleHidden(shard, number)
	} else {
		s.participations.ToggleHidden(shard, transaction)
	}
}

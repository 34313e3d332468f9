package holds

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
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

// NewShardFilter selects one shard, or tables.AllShards.
func NewShardFilter(selectedShard int, includesTransaction bool) ShardFilter {
	return ShardFilter{func(shard int) bool { return selectedShard == tables.AllShards || shard == selectedShard }, includesTransaction}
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

// ListShardReferences returns the transactions of other groups that have a hold or an effect in shard.
func (s *State) ListShardReferences(shard int) []core.Reference {
	return s.participations.ListNumbers(shard)
}

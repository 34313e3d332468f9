package children

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// BuildIndexes derives the shards of the scheduled starts of a snapshot.
func (s *State) BuildIndexes() {
	for _, sequence := range s.ListScheduledStarts() {
		s.scheduledByShard.Toggle(keyspace.GetTransactionShard(s.GetScheduledStart(sequence).Id), sequence)
	}
}

func (s *State) listShardSequences(shard int) []uint64 {
	if shard == tables.AllShards {
		return s.ListScheduledStarts()
	}
	return s.scheduledByShard.ListNumbers(shard)
}

// RemoveShard deletes the scheduled starts of shard, and their reservations.
func (s *State) RemoveShard(shard int) {
	for _, sequence := range s.listShardSequences(shard) {
		s.RemoveScheduledStart(sequence)
	}
}

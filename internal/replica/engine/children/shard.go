package children

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// BuildIndexes derives the shards of the scheduled starts of a snapshot.
func (s *State) BuildIndexes() {
	for _, sequence := range s.ListScheduledStarts() {
		s.scheduledByShard.Toggle(keyspace.GetTransactionShard(s.GetScheduledStart(sequence).Id), sequence)
	}
}

func (s *State) listShardSequences(shards []int) (sequences []uint64) {
	for _, shard := range shards {
		if shard == tables.AllShards {
			return s.ListScheduledStarts()
		}
		sequences = append(sequences, s.scheduledByShard.ListNumbers(shard)...)
	}
	return sequences
}

// RemoveShards deletes the scheduled starts of shards, and their reservations.
func (s *State) RemoveShards(shards []int) {
	for _, sequence := range s.listShardSequences(shards) {
		s.RemoveScheduledStart(sequence)
	}
}

// AdoptScheduledStart adds a start from another group, and reports it to the leader.
func (s *State) AdoptScheduledStart(row *exportpb.ScheduledStart) {
	s.ImportScheduledStart(row)
	s.report.ScheduledStarts = append(s.report.ScheduledStarts, row.Sequence)
}

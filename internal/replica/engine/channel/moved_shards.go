package channel

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// The cut of a cancellation is a position in the log of one group, so it cannot order what another group has accepted. The
// messages and publications that a shard had at its last move therefore precede every cut.

// movedShard has the highest sequences of those. sequence is zero except in the target.
type movedShard struct{ shard, sequence, publicationSequence uint64 }

// RecordMove follows the commit of move in every group, and in the target the translation of its sequences.
func (s *State) RecordMove(move *enginepb.Move, sourcePublicationSequence uint64) {
	row := movedShard{publicationSequence: sourcePublicationSequence}
	if int(move.Target) == s.Group {
		row.sequence = s.Root.Sequence
	}
	for _, shard := range move.Shards {
		row.shard = uint64(shard)
		if previous, exists := s.movedShards.SeekKey(row.shard, 0); exists {
			s.movedShards.Delete(previous)
		}
		s.movedShards.Insert(row)
	}
}

// findLastMove returns the zero value unless this group has seen the shard of address move.
func (s *State) findLastMove(address []byte) movedShard {
	if s.movedShards.GetCount() > 0 {
		if row, exists := s.movedShards.SeekKey(uint64(keyspace.GetShard(address)), 0); exists {
			return row
		}
	}
	return movedShard{}
}

// getLastEarlyPublication returns the highest sequence on the topic key address that precedes cut, which may be nil.
func (s *State) getLastEarlyPublication(cut *enginepb.GroupCut, address []byte) uint64 {
	return max(cut.GetPublicationSequence(), s.findLastMove(address).publicationSequence)
}

package core

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// The phases of a move, in their order. Package handover describes them.
const (
	MovePlanned  = enginepb.MovePhase_MOVE_PHASE_PLANNED
	MoveDraining = enginepb.MovePhase_MOVE_PHASE_DRAINING
	MoveListed   = enginepb.MovePhase_MOVE_PHASE_LISTED
	MoveFrozen   = enginepb.MovePhase_MOVE_PHASE_FROZEN
	MoveExported = enginepb.MovePhase_MOVE_PHASE_EXPORTED
)

// SetShardMap adds the streams of new groups, and leaves Root.ShardMap to the caller. The map need not have this group yet.
func (s *Shared) SetShardMap(shardMap *keyspace.ShardMap) {
	s.ShardMap, s.GroupCount, s.HasEmptyGroups = shardMap, max(shardMap.GetGroupCount(), s.Group+1), false
	for group := range s.GroupCount {
		s.HasEmptyGroups = s.HasEmptyGroups || shardMap.CountShards(group) == 0
		if group == len(s.Root.Streams) {
			s.Root.Streams = append(s.Root.Streams, &enginepb.Stream{})
		}
	}
}

// EncodeShardMap returns the map in the form that entries and snapshots have.
func (s *Shared) EncodeShardMap() *enginepb.ShardMap {
	m := s.ShardMap
	return &enginepb.ShardMap{
		Epoch: m.GetEpoch(), GroupCount: uint32(m.GetGroupCount()), Groups: m.EncodeGroups(), RemovedGroups: m.ListRemovedGroups(),
	}
}

// GetMapChangeCount returns the number of committed moves.
func (s *Shared) GetMapChangeCount() uint64 { return s.ShardMap.GetEpoch() - 1 }

// GetMove returns the undecided move, or nil.
func (s *Shared) GetMove() *enginepb.Move { return s.Root.Handover.GetProgress().GetMove() }

// GetMovePhase returns this group's phase of the undecided move, or zero.
func (s *Shared) GetMovePhase() enginepb.MovePhase { return s.Root.Handover.GetProgress().GetPhase() }

// HasSourceListed reports whether this group has the source's report of the phase LISTED of the undecided move.
func (s *Shared) HasSourceListed() bool {
	progress := s.Root.Handover.GetProgress()
	return progress != nil && progress.ReportedPhases[progress.Move.Source] >= MoveListed
}

// IsMoving reports whether no step may name a key or an ID of shard.
func (s *Shared) IsMoving(shard int) bool {
	return s.GetMovePhase() >= MoveDraining && s.MovingShards.Contains(shard)
}

// IsMoveTarget reports whether shards are moving to group.
func (s *Shared) IsMoveTarget(group int) bool {
	return s.GetMovePhase() >= MoveDraining && int(s.GetMove().Target) == group
}

// GetFrozenShards returns those in which the writes of clients are void, or nil.
func (s *Shared) GetFrozenShards() *keyspace.ShardSet {
	if s.GetMovePhase() < MoveListed {
		return nil
	}
	return &s.MovingShards
}

// ServesShard reports whether this group owns shard, and has not frozen it.
func (s *Shared) ServesShard(shard int) bool {
	frozen := s.GetFrozenShards()
	return s.ShardMap.GetGroup(shard) == s.Group && (frozen == nil || !frozen.Contains(shard))
}

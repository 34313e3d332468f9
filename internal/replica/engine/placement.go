package engine

import (
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/handover"
)

// HistorySelector is [handover.HistorySelector].
type HistorySelector = handover.HistorySelector

// GetPlacement returns a copy of group 0's progress towards its target. It is nil before the first PlacementChange.
func (s *State) GetPlacement() *enginepb.Placement { return proto.CloneOf(s.shared.Root.Placement) }

// CheckPlacementChange returns the reason why change would be void, or nil.
func (s *State) CheckPlacementChange(change *enginepb.PlacementChange) error {
	return s.handover.CheckPlacementChange(change)
}

// HasSeenMove reports whether a write may be void because of a move, instead of contradicting the shard map.
func (s *State) HasSeenMove() bool { return s.shared.Root.Handover != nil }

// GetFrozenShards returns the shards in which the writes of the next entry are void, or nil. It is valid until the next Apply.
func (s *State) GetFrozenShards() *keyspace.ShardSet { return s.shared.GetFrozenShards() }

// GetHandover returns nil unless HasSeenMove holds. The caller must not modify it.
func (s *State) GetHandover() *enginepb.Handover { return s.shared.Root.Handover }

// GetHistorySelector requires that GetHandover has a history copy.
func (s *State) GetHistorySelector() *HistorySelector { return s.handover.GetHistorySelector() }

func (s *State) advanceMoves(entry *enginepb.Entry) {
	if entry.PlacementChange != nil {
		s.handover.ApplyPlacementChange(entry.PlacementChange)
	}
	applyEach(s, entry.HandoverUpdates, s.handover.ApplyUpdate)
	if len(entry.MessageDeletions) > 0 {
		s.handover.InvalidateExport("an operator has deleted messages")
	}
	s.handover.ContinuePrecopies(entry.ElapsedTime)
	s.handover.Advance()
	s.preloadMovingRecords(preloadedPerEntry)
}

// GetGroup returns the number of the state's group.
func (s *State) GetGroup() int { return s.shared.Group }

// GetStreamCount returns the number of groups, including the removed ones and this one.
func (s *State) GetStreamCount() int { return s.shared.GroupCount }

// IsIDFrozen reports whether a move makes the commands for the transaction with the given id void.
func (s *State) IsIDFrozen(id string) bool { return s.home.IsIDFrozen(id) }

// mayOwnAddress reports whether this group owns address, or gets it if the undecided move commits.
func (s *State) mayOwnAddress(address []byte) bool {
	shard := keyspace.GetShard(address)
	return s.shared.ShardMap.GetGroup(shard) == s.shared.Group || s.shared.MovingShards.Contains(shard) && int(s.shared.GetMove().Target) == s.shared.Group
}

// GetMovingValues returns the shards whose values a move exports from this group or imports into it, or nil. isDue is set if the
// next entry may do that. The result is valid until the next Apply.
func (s *State) GetMovingValues() (shards *keyspace.ShardSet, isDue bool) {
	if move, group := s.shared.GetMove(), uint32(s.shared.Group); len(move.GetShards()) == 0 || move.Source != group && move.Target != group {
		return nil, false
	}
	return &s.shared.MovingShards, s.shared.GetMovePhase() >= core.MoveListed
}

// EstimateShardSize returns about the number of open transactions with a row in shard.
func (s *State) EstimateShardSize(shard int) int {
	return s.home.EstimateShardSize(shard) + s.holds.EstimateShardSize(shard)
}

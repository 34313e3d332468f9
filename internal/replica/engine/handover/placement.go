package handover

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// This file has the part of group 0, which requests moves until the shard map equals its target.

const (
	// A move gets one shard more than had targetRowCount rows in the previous one, and its source keeps those that fit. Each
	// group handles its rows in one entry, and a pause concerns all transactions that name one of the shards.
	targetRowCount = 6144
	maxBatchSize   = 64
	// The delay after a failure doubles between these limits.
	minRetryDelay = 50 * time.Millisecond
	maxRetryShift = 5
)

// CheckPlacementChange returns the reason why change is void, or nil.
func (s *State) CheckPlacementChange(change *enginepb.PlacementChange) error {
	if s.Group != 0 {
		return fmt.Errorf("the placement belongs to group 0, not to group %d", s.Group)
	}
	if change.Target == nil {
		return nil
	}
	_, err := s.decodeTarget(change.Target)
	return err
}

func (s *State) decodeTarget(encoded *enginepb.ShardMap) (*keyspace.ShardMap, error) {
	target, err := keyspace.DecodeShardMap(encoded)
	if err != nil {
		return nil, err
	}
	for _, group := range s.ShardMap.ListRemovedGroups() {
		if target.CountShards(int(group)) > 0 {
			return nil, fmt.Errorf("group %d has been removed, and its number is never used again", group)
		}
	}
	return target, nil
}

// ApplyPlacementChange replaces the target, or pauses the moves.
func (s *State) ApplyPlacementChange(change *enginepb.PlacementChange) {
	if s.CheckPlacementChange(change) != nil {
		return
	}
	previous := cmp.Or(s.Root.Placement, &enginepb.Placement{})
	s.Root.Placement = previous
	if change.Target != nil {
		s.Root.Placement = &enginepb.Placement{
			Target: proto.CloneOf(change.Target), StartTime: s.Root.Time, MoveNumber: previous.MoveNumber, IsMoving: previous.IsMoving,
			Source: previous.Source, BatchSize: 1,
		}
	}
	s.Root.Placement.IsPaused = change.IsPaused
}

// requestNextMove reports whether it has sent a request.
func (s *State) requestNextMove() bool {
	p := s.Root.Placement
	if p.GetTarget() == nil || p.IsMoving || p.IsPaused || s.Root.Time < p.RetryTime || s.IsQuiesced() {
		return false
	}
	// A move for an earlier target may have removed a group since this one was checked.
	target, err := s.decodeTarget(p.Target)
	if err != nil {
		p.IsPaused, p.LastFailure = true, err.Error()
		return false
	}
	request := &enginepb.HandoverMessage{Kind: kindRequest, MoveNumber: p.MoveNumber + 1}
	request.Move, request.Content = s.planMove(p, target)
	if request.Move == nil {
		p.Target = nil
		return false
	}
	p.MoveNumber, p.IsMoving, p.Source = request.MoveNumber, true, request.Move.Source
	s.sendMessage(int(p.Source), request)
	return true
}

// planMove returns nil if the map has reached target. It finishes one pair of groups before the next, because each pair needs a
// pass over the history of its source. remaining is the ShardSet that the pair has yet to move.
func (s *State) planMove(p *enginepb.Placement, target *keyspace.ShardMap) (move *enginepb.Move, remaining []byte) {
	if target.GetGroupCount() > s.ShardMap.GetGroupCount() {
		return &enginepb.Move{GroupCount: uint32(target.GetGroupCount())}, nil
	}
	for offset := range uint32(keyspace.ShardCount) {
		shard := (p.NextShard + offset) % keyspace.ShardCount
		from, to := uint32(s.ShardMap.GetGroup(int(shard))), uint32(target.GetGroup(int(shard)))
		if from != to && (move == nil || cmp.Or(cmp.Compare(from, move.Source), cmp.Compare(to, move.Target)) < 0) {
			move = &enginepb.Move{Source: from, Target: to}
		}
		if from != to && from == move.Source && to == move.Target {
			move.Shards = append(move.Shards, shard)
		}
	}
	if move != nil {
		remaining = keyspace.NewShardSet(move.Shards...)[:]
		// The rotation keeps a shard that does not settle from delaying the others.
		move.Shards = move.Shards[:min(len(move.Shards), int(p.BatchSize))]
		p.NextShard = move.Shards[0] + 1
		return move, remaining
	}
	for _, group := range slices.Backward(target.ListRemovedGroups()) {
		if s.ShardMap.HasGroup(int(group)) {
			return &enginepb.Move{Source: group, Target: group, RemovesSource: true}, nil
		}
	}
	return nil, nil
}

// recordResult handles a DECISION or a REFUSAL.
func (s *State) recordResult(result *enginepb.HandoverMessage) {
	p := s.Root.Placement
	if p == nil {
		return
	}
	p.IsMoving, p.LastFailure, p.LongestPause = false, strings.Clone(result.Failure), max(p.LongestPause, result.Pause)
	if shardCount := uint64(len(result.Move.GetShards())); result.Failure == "" {
		p.MovedShardCount, p.ConsecutiveFailureCount = p.MovedShardCount+uint32(shardCount), 0
		batchSize := (shardCount*targetRowCount + result.RowCount) / max(1, result.RowCount)
		if result.RowCount <= targetRowCount {
			batchSize = max(batchSize, uint64(p.BatchSize)) // The source has omitted the shards that did not fit.
		}
		p.BatchSize = uint32(max(1, min(batchSize, 2*uint64(p.BatchSize), maxBatchSize)))
		return
	}
	if result.Pause > 0 {
		p.AbortedMoveCount, p.BatchSize = p.AbortedMoveCount+1, max(1, p.BatchSize/2)
	}
	p.RetryTime = s.Root.Time + minRetryDelay.Microseconds()<<min(p.ConsecutiveFailureCount, maxRetryShift)
	p.ConsecutiveFailureCount++
	s.requestEntry(p.RetryTime)
}

package handover

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

// ExportPlacement returns nil unless a resize has been requested. It omits the numbers of the moves, because none is undecided
// in a sealed cluster.
func (s *State) ExportPlacement() *exportpb.Placement {
	p := s.Root.Placement
	if p == nil {
		return nil
	}
	row := &exportpb.Placement{
		IsPaused: p.IsPaused, StartTime: p.StartTime, MovedShardCount: p.MovedShardCount, AbortedMoveCount: p.AbortedMoveCount,
		LongestPause: p.LongestPause, LastFailure: p.LastFailure,
	}
	if target := p.Target; target != nil {
		row.Target, row.TargetGroupCount = &exportpb.ShardMap{Epoch: target.Epoch, Groups: target.Groups, RemovedGroups: target.RemovedGroups}, target.GroupCount
	}
	return row
}

// ImportPlacement lets an unfinished resize continue.
func (s *State) ImportPlacement(row *exportpb.Placement) {
	if row == nil {
		return
	}
	s.Root.Placement = &enginepb.Placement{
		IsPaused: row.IsPaused, StartTime: row.StartTime, MovedShardCount: row.MovedShardCount, AbortedMoveCount: row.AbortedMoveCount,
		LongestPause: row.LongestPause, LastFailure: row.LastFailure, BatchSize: 1,
	}
	if target := row.Target; target != nil {
		s.Root.Placement.Target = &enginepb.ShardMap{Epoch: target.Epoch, GroupCount: row.TargetGroupCount, Groups: target.Groups, RemovedGroups: target.RemovedGroups}
	}
}

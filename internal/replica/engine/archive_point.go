package engine

import (
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/archivepb"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// formatVersionShift is the position of the format version in archivepb.Point.ShardMapEpoch. That is zero in version 5.
const formatVersionShift = 32

// NewArchivePoint describes the present state, which follows the entry at index. entry is nil for a snapshot.
func (s *State) NewArchivePoint(index uint64, entry *enginepb.Entry) *archivepb.Point {
	point := &archivepb.Point{Index: index, Time: s.GetTime(), Epoch: entry.GetArchiveEpoch(), Sequence: s.shared.Root.Sequence}
	shardMap := s.GetShardMap()
	// A conversion counts as a change of the shard map, so no cut has points of two format versions.
	point.ShardMapEpoch, point.RemovedGroups = formatversion.Latest<<formatVersionShift+shardMap.GetEpoch(), shardMap.ListRemovedGroups()
	point.HistorySequence, point.HistoryHash = s.GetHistoryPosition()
	if len(entry.GetFetchClaims()) > 0 {
		point.LastClaimIndex = index
	}
	for group := range shardMap.GetGroupCount() {
		stream := s.GetStream(group)
		point.Streams = append(point.Streams, &archivepb.Stream{
			LastSent: stream.LastSent, LastAcknowledged: stream.LastAcknowledged, LastReceived: stream.LastReceived, IntentSequence: stream.IntentSequence,
		})
	}
	return point
}

// GetUnarchivedAbortTime returns the log time of the first abort that waits for the archive's cut, or math.MaxInt64.
func (s *State) GetUnarchivedAbortTime() int64 { return s.timers.GetFirstArchivalTime() }

package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/archivepb"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// NewArchivePoint describes the present state, which follows the entry at index. entry is nil for a snapshot.
func (s *State) NewArchivePoint(index uint64, entry *enginepb.Entry) *archivepb.Point {
	point := &archivepb.Point{Index: index, Time: s.GetTime(), Epoch: entry.GetArchiveEpoch()}
	shardMap := s.GetShardMap()
	point.ShardMapEpoch, point.RemovedGroups = shardMap.GetEpoch(), shardMap.ListRemovedGroups()
	point.HistorySequence, point.HistoryHash = s.GetHistoryPosition()
	if len(entry.GetFetchClaims()) > 0 {
		point.LastClaimIndex = index
	}
	for group := range shardMap.GetGroupCount() {
		stream := s.GetStream(group)
		point.Streams = append(point.Streams,
			&archivepb.Stream{LastSent: stream.LastSent, LastAcknowledged: stream.LastAcknowledged, LastReceived: stream.LastReceived})
	}
	return point
}

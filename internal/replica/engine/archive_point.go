package engine

import (
	"math"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/archivepb"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// formatVersionShift is the position of the format version in archivepb.Point.ShardMapEpoch. That is zero in version 5.
const formatVersionShift = 32

// NewArchivePoint describes the present state, which follows the entry at index. entry is nil for a snapshot.
func (s *State) NewArchivePoint(index uint64, entry *enginepb.Entry) *archivepb.Point {
	point := &archivepb.Point{Index: index, Time: s.GetTime(), Epoch: entry.GetArchiveEpoch(), AbortCount: s.shared.Root.AbortCount, Sequence: s.shared.Root.Sequence}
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

// MaxArchiveWait is the age of an unarchived abort from which the calls that wait for it end with an error.
const MaxArchiveWait = 5 * time.Second

// ArchiveWait tells whether the answers about a transaction wait for the archive, because it has aborted.
type ArchiveWait uint8

// The values of ArchiveWait.
const (
	ArchiveWaitNone ArchiveWait = iota
	ArchiveWaitRecent
	// ArchiveWaitOverdue means that the abort is older than MaxArchiveWait.
	ArchiveWaitOverdue
)

// GetAbortCount returns Root.abort_count.
func (s *State) GetAbortCount() int64 { return s.shared.Root.AbortCount }

// GetFirstUnarchivedAbortNumber returns the Ending.abort_number of the first abort that waits for the archive, or math.MaxInt64.
func (s *State) GetFirstUnarchivedAbortNumber() int64 {
	abortNumber, _ := s.timers.GetFirstUnarchivedAbort()
	return abortNumber
}

// GetLongestArchiveWait returns the highest result of GetArchiveWait.
func (s *State) GetLongestArchiveWait() ArchiveWait {
	if abortNumber, number := s.timers.GetFirstUnarchivedAbort(); abortNumber != math.MaxInt64 {
		return s.ClassifyArchiveWait(s.FindTransaction(number))
	}
	return ArchiveWaitNone
}

// GetArchiveWait decodes the row of id only while some abort waits for the archive.
func (s *State) GetArchiveWait(id string) ArchiveWait {
	if s.GetFirstUnarchivedAbortNumber() == math.MaxInt64 {
		return ArchiveWaitNone
	}
	if number, isOpen := s.FindTransactionNumber(id); isOpen {
		return s.ClassifyArchiveWait(s.FindTransaction(number))
	}
	return ArchiveWaitNone
}

// ClassifyArchiveWait is GetArchiveWait for an open transaction, or nil.
func (s *State) ClassifyArchiveWait(t *Transaction) ArchiveWait {
	switch {
	case t == nil || !t.AwaitsArchive():
		return ArchiveWaitNone
	case s.GetTime()-t.GetAbortTime() < MaxArchiveWait.Microseconds():
		return ArchiveWaitRecent
	}
	return ArchiveWaitOverdue
}

// FindVisibleTransactionNumber is FindTransactionNumber for an answer to a client. It omits the follow-up of an unarchived abort.
func (s *State) FindVisibleTransactionNumber(id string) (number uint64, isOpen bool) {
	number, isOpen = s.FindTransactionNumber(id)
	if isOpen && s.GetFirstUnarchivedAbortNumber() != math.MaxInt64 && s.home.IsHiddenFollowUp(s.FindTransaction(number)) {
		return 0, false
	}
	return number, isOpen
}

// ListUnreportedAborts returns the transactions that have aborted, and have no outcome yet.
func (s *State) ListUnreportedAborts() (aborts []SourceAbort) {
	for t := range s.home.VisitUnreportedAborts {
		aborts = append(aborts, SourceAbort{ID: strings.Clone(t.Id), StageCount: t.GetCommittedStageCount(), ErrorCode: strings.Clone(t.Ending.Failure.Code)})
	}
	return aborts
}

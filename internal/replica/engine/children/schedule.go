package children

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// ListScheduledStarts returns the sequences of the scheduled starts.
func (s *State) ListScheduledStarts() []uint64 { return slices.Collect(s.scheduledSequences.Scan) }

// ScheduleStart keeps a start until the leader has admitted it: only the leader can look up its ID.
func (s *State) ScheduleStart(start *enginepb.Start) {
	sequence := s.TakeSequence()
	s.storeScheduledStart(sequence, start)
	s.report.ScheduledStarts = append(s.report.ScheduledStarts, sequence)
}

func (s *State) storeScheduledStart(sequence uint64, start *enginepb.Start) {
	s.scheduledStarts.Write(tables.EncodeKey(sequence), start)
	s.scheduledSequences.Insert(sequence)
	s.scheduledByShard.Toggle(keyspace.GetTransactionShard(start.Id), sequence)
}

// GetScheduledStart returns a copy of a scheduled start, or nil if it is resolved.
func (s *State) GetScheduledStart(sequence uint64) *enginepb.Start {
	if start := new(enginepb.Start); s.scheduledStarts.ReadCopy(tables.EncodeKey(sequence), start) {
		return start
	}
	return nil
}

// RemoveScheduledStart ends a start and its reservation, if it is still scheduled.
func (s *State) RemoveScheduledStart(sequence uint64) {
	start := s.GetScheduledStart(sequence)
	if start == nil {
		return
	}
	s.releaseID(start)
	s.scheduledStarts.Delete(tables.EncodeKey(sequence))
	s.scheduledSequences.Delete(sequence)
	s.scheduledByShard.Toggle(keyspace.GetTransactionShard(start.Id), sequence)
}

// ExportScheduledStarts adds the starts that committed transactions have requested.
func (s *State) ExportScheduledStarts(e *core.Exporter) {
	for _, sequence := range s.listShardSequences(e.ListShards()) {
		row := core.ExportStart(s.GetScheduledStart(sequence))
		row.Sequence = sequence
		core.AddRow(e, &e.Batch.ScheduledStarts, row, len(row.Input)+len(row.Annotations))
	}
}

// ImportScheduledStart adds a start and its reservation.
func (s *State) ImportScheduledStart(row *exportpb.ScheduledStart) {
	start := core.ImportStart(row)
	if HasReservation(start) {
		s.reserveID(start)
	}
	s.storeScheduledStart(row.Sequence, start)
}

// Backlog is the starts that may have committed at one point of the log, but were not open.
type Backlog struct {
	// parentKeys has the undecided parents. A parent of another group may have reported its commit already.
	parentKeys [][]byte
	// lastSequence bounds the scheduled starts.
	lastSequence uint64
}

// NewBacklog returns the present one.
func (s *State) NewBacklog() *Backlog { return &Backlog{s.parents.ListKeys(), s.Root.Sequence} }

// UpdateBacklog reports whether b still has undecided parents, and whether it has committed starts that are not open.
func (s *State) UpdateBacklog(b *Backlog) (hasParents, hasStarts bool) {
	count := len(b.parentKeys)
	b.parentKeys = slices.DeleteFunc(b.parentKeys, func(key []byte) bool { return !s.parents.Read(key, &enginepb.PreparedParent{}) })
	if len(b.parentKeys) < count {
		b.lastSequence = s.Root.Sequence
	}
	first, exists := s.scheduledSequences.Seek(0)
	return len(b.parentKeys) > 0, exists && first <= b.lastSequence
}

package children

import (
	"encoding/binary"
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

// IsScheduled reports whether a committed transaction has requested the start of id.
func (s *State) IsScheduled(id string) bool {
	return s.reservedIDs.GetCount() > 0 && s.reservedIDs.Contains([]byte(id)) &&
		slices.ContainsFunc(s.scheduledByShard.ListNumbers(keyspace.GetTransactionShard(id)), func(sequence uint64) bool {
			return s.GetScheduledStart(sequence).Id == id
		})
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
	// parents has the undecided ones of other groups, which may have reported their commits already.
	parents []core.Reference
	// lastSequence bounds the scheduled starts. clock is that of the point.
	lastSequence uint64
	clock        int64
}

// NewBacklog returns the present one.
func (s *State) NewBacklog() *Backlog {
	b := &Backlog{lastSequence: s.Root.Sequence, clock: s.Root.Clock}
	for _, key := range s.parents.ListKeys() {
		parent, _ := binary.Uvarint(key)
		if home, _ := core.SplitReference(parent); home != s.Group {
			b.parents = append(b.parents, parent)
		}
	}
	return b
}

// UpdateBacklog returns the ascending homes of the parents of b that may have committed, and whether b has committed starts that are
// not open. mayCommitBy is [exchange.State.MayCommitBy].
func (s *State) UpdateBacklog(b *Backlog, mayCommitBy func(home int, clock int64) bool) (parentHomes []int, hasStarts bool) {
	b.parents = slices.DeleteFunc(b.parents, func(parent core.Reference) bool {
		if !s.parents.Contains(tables.EncodeKey(parent)) {
			b.lastSequence = s.Root.Sequence
			return true
		}
		home, _ := core.SplitReference(parent)
		return !mayCommitBy(home, b.clock)
	})
	for _, parent := range b.parents {
		home, _ := core.SplitReference(parent)
		parentHomes = append(parentHomes, home)
	}
	slices.Sort(parentHomes)
	first, exists := s.scheduledSequences.Seek(0)
	return slices.Compact(parentHomes), exists && first <= b.lastSequence
}

package home

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// A cancellation keeps its cuts through a move and a conversion, which only repeat its unfinished checks.

// exportCancellation returns nil for nil.
func exportCancellation(c *enginepb.Cancellation) *exportpb.Cancellation {
	if c == nil {
		return nil
	}
	row := &exportpb.Cancellation{
		StartTime: c.StartTime, IsRequested: c.IsRequested, HasWork: c.HasWork, IsStopped: c.IsStopped,
		EarlyOperations: c.EarlyOperations, IdleStageCount: c.IdleStageCount,
	}
	for _, a := range c.Awaited {
		row.Awaited = append(row.Awaited, &exportpb.AwaitedOperation{
			Id: a.Id, UncheckedGroups: slices.Clone(a.UncheckedGroups), IsSelect: a.IsSelect, IsPoll: a.IsPoll, Cases: a.Cases, ShardMapEpoch: a.ShardMapEpoch,
		})
	}
	for _, cut := range c.Cuts {
		row.Cuts = append(row.Cuts, &exportpb.GroupCut{Group: cut.Group, Sequence: cut.Sequence, PublicationSequence: cut.PublicationSequence, Clock: cut.Clock})
	}
	return row
}

// importCancellation has no effect if row is nil.
func (s *State) importCancellation(t *Transaction, row *exportpb.Cancellation) {
	if row == nil {
		return
	}
	c := &enginepb.Cancellation{
		StartTime: row.StartTime, IsRequested: row.IsRequested, HasWork: row.HasWork, IsStopped: row.IsStopped,
		EarlyOperations: row.EarlyOperations, IdleStageCount: row.IdleStageCount,
	}
	for _, a := range row.Awaited {
		c.Awaited = append(c.Awaited, &enginepb.AwaitedOperation{
			Id: a.Id, UncheckedGroups: a.UncheckedGroups, IsSelect: a.IsSelect, IsPoll: a.IsPoll, Cases: a.Cases, ShardMapEpoch: a.ShardMapEpoch,
		})
	}
	for _, cut := range row.Cuts {
		c.Cuts = append(c.Cuts, &enginepb.GroupCut{Group: cut.Group, Sequence: cut.Sequence, PublicationSequence: cut.PublicationSequence, Clock: cut.Clock})
	}
	t.Cancellation = c
	s.Root.CancellationCount++
	s.scheduleChecks(t)
}

// scheduleChecks voids the answers in flight, and has RepeatCancellation called once all rows are in place.
func (s *State) scheduleChecks(t *Transaction) {
	t.Cancellation.Sequence = 0
	s.timers.Insert(timers.New(0, timers.ImportedCancellation, 0, t.Number))
}

// RepeatCancellation is called when a timers.ImportedCancellation has fired.
func (s *State) RepeatCancellation(number uint64) {
	if t := s.expireOrModifyTransaction(number); t != nil && t.Cancellation != nil {
		s.repeatAllChecks(t)
		s.scheduleReview(t)
	}
}

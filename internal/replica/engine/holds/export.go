package holds

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// ExportParticipations adds the holds of other groups' transactions.
func (s *State) ExportParticipations(e *core.Exporter) {
	s.participations.ScanShards(e.ListShards(), func(p *RemoteParticipation) { s.ExportParticipation(e, &p.Participation) })
}

// ExportParticipation adds the holds of p without their transaction.
func (s *State) ExportParticipation(e *core.Exporter, p *Participation) {
	if p.PrepareTimestamp != 0 {
		e.RecordError(fmt.Errorf("transaction %d of group %d is prepared, expected a settled one", p.Number, p.Home))
	}
	if holds := s.ExportHolds(p, ShardFilter{IncludesShard: e.IncludesShard}); len(holds) > 0 {
		row := &exportpb.Participation{Number: p.Number, Home: uint32(p.Home), Holds: holds, Priority: uint32(p.GetPriority())}
		core.AddRow(e, &e.Batch.Participations, row, core.ExportRowBytes*len(holds))
	}
}

// ExportHolds returns the rows of the parts of the holds of p that filter selects.
func (s *State) ExportHolds(p *Participation, filter ShardFilter) (rows []*exportpb.Hold) {
	storage := make([]exportpb.Hold, len(p.Holds))
	for i, whole := range p.Holds {
		if h, isSelected := filter.SelectPart(whole); isSelected {
			rows = append(rows, s.ExportHold(p, &h, &storage[i]))
		}
	}
	return rows
}

// ExportHold fills and returns the empty row.
func (s *State) ExportHold(p *Participation, h *Hold, row *exportpb.Hold) *exportpb.Hold {
	row.Operation, row.Kind, row.Address = h.ID, uint32(h.Kind), h.Address
	if h.Kind == progress.OperationSelect {
		row.Cases, row.Message, row.IsRejected = h.Cases, h.Message, h.IsRejected
		row.IsWithdrawable, row.HasOtherOwners = h.IsWithdrawable(), h.Position != 0 && h.NeedsConfirmation()
	} else {
		row.Amount, row.IsExclusive = h.Amount, h.Exclusive
	}
	if h.Position == 0 {
		return row
	}
	row.Position, row.IsUpgrade = h.Position&^NonHolderPosition, h.Kind == progress.OperationLock && h.Position&NonHolderPosition == 0
	row.StartTime, row.TimeoutTime = h.StartTime, h.TimeoutTime
	row.TimeoutMonotonicTime = s.timers.GetMonotonicTime(timers.Wait, h.ID, p.GetReference())
	for _, w := range h.TopicWaits {
		row.TopicWaits = append(row.TopicWaits, &exportpb.TopicWait{
			Owner: uint32(w.Owner), StartTime: w.StartTime, TimeoutTime: w.Timeout.Time, TimeoutMonotonicTime: w.Timeout.MonotonicTime,
		})
	}
	return row
}

// ImportRequest returns the request of an exported hold.
func ImportRequest(row *exportpb.Hold) progress.Request {
	requested := progress.Request{
		ID: row.Operation, Kind: programpb.OperationKind(row.Kind), Address: row.Address, Amount: row.Amount, Cases: row.Cases,
		Exclusive: row.IsExclusive || row.HasOtherOwners, // See NeedsConfirmation.
	}
	if row.IsWithdrawable {
		requested.Amount = progress.WithdrawableAmount
	}
	return requested
}

package participant

import (
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// ImportValue stores a counter or a map entry.
func (s *State) ImportValue(row *exportpb.Value) {
	s.Data.Put(row.Address, s.accounts.EncodeRow(row))
}

// ImportParticipation adds the holds of another group's transaction.
func (s *State) ImportParticipation(row *exportpb.Participation) {
	p := s.holds.ModifyOrCreateParticipation(core.NewReference(int(row.Home), row.Number))
	p.InheritPriority(uint8(row.Priority))
	s.ImportHolds(p, row.Holds)
	s.IndexHolds(p)
	s.holds.EvictParticipation(p)
}

// ImportHolds adds grants and waiters to p. IndexHolds must follow.
func (s *State) ImportHolds(p *holds.Participation, rows []*exportpb.Hold) {
	for _, row := range rows {
		if h := insertImportedHold(p, row); h.Position == 0 {
			s.importGrant(p, h)
		} else {
			s.importWaiter(p, h, row)
		}
	}
}

func insertImportedHold(p *holds.Participation, row *exportpb.Hold) *holds.Hold {
	h := p.AllocateHold()
	h.Request, h.Position, h.Message, h.IsRejected = holds.ImportRequest(row), row.Position, row.Message, row.IsRejected
	if h.Kind == progress.OperationLock && h.Position != 0 && !row.IsUpgrade {
		h.Position += holds.NonHolderPosition
	}
	p.InsertHold(h)
	return h
}

func (s *State) importGrant(p *holds.Participation, h *holds.Hold) {
	switch {
	case h.Kind == progress.OperationLock:
		s.lock.AddLockHold(p, h)
	case h.IsReservation():
		s.accounts.GetAccount(h.Address).Reserved += h.Amount
	case h.Kind == progress.OperationSelect:
		s.channel.ImportGrant(p, h)
	}
}

// importWaiter leaves the index of a SELECT to IndexHolds.
func (s *State) importWaiter(p *holds.Participation, h *holds.Hold, row *exportpb.Hold) {
	timeout := core.DueTime{Time: row.TimeoutTime, MonotonicTime: row.TimeoutMonotonicTime}
	if p.Transaction != nil && (timeout.Time == 0 || timeout.Time > s.GetTimerTime()) {
		// The row has a cutoff on the timer clock, and the pending operation as a log time.
		if pending := p.FindPending(h.ID); !pending.HasFixedTimeout {
			timeout = core.GetTimeout(pending)
		}
	}
	h.TimeoutTime = timeout.Time
	s.holds.StartWaitTimers(p, h, timeout.MonotonicTime)
	switch h.Kind {
	case progress.OperationSelect:
		s.channel.ImportWaiter(h, row)
	case progress.OperationLock:
		s.lock.AddWaiter(p, h)
	default:
		s.counter.AddWaiter(p, h)
	}
}

package leader

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
)

// A start that a program requests passes admission twice: as a check before its parent can commit, and as a
// scheduled start afterwards. Both own the ID until their entry is applied, so they are ordered with every other
// write of that ID. In between, the state's reservation keeps it.

func (a *admission) admitStartCheck(sequence uint64) {
	if start := a.state.GetUncheckedStart(sequence); start != nil {
		start.Step = &enginepb.Step{}
		a.outputs.RunIfConfirmed(func() { a.addWrite(&write{start: start, checkSequence: sequence}) })
	}
}

func (a *admission) admitScheduledStart(sequence uint64) {
	start := a.state.GetScheduledStart(sequence)
	start.Step = &enginepb.Step{}
	a.outputs.RunIfConfirmed(func() { a.addWrite(&write{start: start, scheduledSequence: sequence}) })
}

// checkReservation handles a start whose ID another transaction may have reserved. An identical check shares the
// reservation. A different one conflicts instead of waiting, because two parents could wait for each other. Any other
// start is retried, because its answer depends on the parent's outcome.
func (a *admission) checkReservation(w *write) {
	switch reservation := a.state.FindIDReservation(w.start.Id); {
	case reservation == nil:
	case w.checkSequence != 0:
		a.compareStart(w, deduplication.Original{Program: reservation.Program, Input: reservation.Input})
	default:
		w.refusal = NewReservedIDError(w.start.Id)
	}
}

// NewReservedIDError refuses a request whose answer depends on the outcome of the transaction that has reserved id.
func NewReservedIDError(id string) *request.Error {
	// Unlike UNAVAILABLE, this code does not make a client look for another leader.
	return request.NewError(request.Overloaded,
		"id: %q is reserved by a transaction that is committing; retry with the same ID", id)
}

func (a *admission) proposeStartCheck(w *write) {
	check := &enginepb.StartCheck{Sequence: w.checkSequence}
	switch {
	case w.conflict != nil, w.rejection != nil && !w.isDuplicate:
		check = deduplication.NewFailedCheck(w.checkSequence, w.start.Id, cmp.Or(w.conflict, w.rejection))
	case !w.isDuplicate:
		check.Deployment = w.start.Deployment
	}
	entry := a.proposals.reserveEntryWithCallback(check.SizeVT(), func(isApplied bool) {
		if isApplied {
			a.finishWrite(w)
		}
	})
	entry.StartChecks, w.isProposed = append(entry.StartChecks, check), true
}

func (a *admission) finishStartCheck(w *write) {
	if !w.isProposed {
		a.term.scheduleCallback(idleEntryInterval, func() { a.admitStartCheck(w.checkSequence) })
	}
}

func (a *admission) finishScheduledStart(w *write) {
	if w.refusal != nil {
		a.term.scheduleCallback(idleEntryInterval, func() { a.admitScheduledStart(w.scheduledSequence) })
		return
	}
	entry := a.proposals.reserveEntry(0)
	entry.ResolvedScheduledStarts = append(entry.ResolvedScheduledStarts, w.scheduledSequence)
}

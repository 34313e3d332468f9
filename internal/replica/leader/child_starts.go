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
	if start := a.State.GetUncheckedStart(sequence); start != nil {
		start.Step = &enginepb.Step{}
		a.runIfConfirmed(func() { a.addWrite(&write{start: start, checkSequence: sequence}) })
	}
}

func (a *admission) admitScheduledStart(sequence uint64) {
	start := a.State.GetScheduledStart(sequence)
	start.Step = &enginepb.Step{}
	a.runIfConfirmed(func() { a.addWrite(&write{start: start, scheduledSequence: sequence}) })
}

// checkReservation handles a start whose ID another transaction may have reserved. An identical check shares the
// reservation. A different one conflicts instead of waiting, because two parents could wait for each other. Any other
// start is retried, because its answer depends on the parent's outcome.
func (a *admission) checkReservation(w *write) {
	switch reservation := a.State.FindIDReservation(w.start.Id); {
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

// checkCancelledID has a cancellation that found no open transaction retried if its ID is reserved, or has started
// since. It runs when the history look-up begins, which covers a transaction that has finished since.
func (a *admission) checkCancelledID(w *write) {
	_, isOpen := a.State.FindTransactionNumber(w.cancelledID)
	if isOpen || a.State.FindIDReservation(w.cancelledID) != nil {
		w.refusal = NewReservedIDError(w.cancelledID)
	}
}

func (a *admission) proposeStartCheck(w *write) {
	check := &enginepb.StartCheck{Sequence: w.checkSequence}
	switch {
	case w.conflict != nil, w.rejection != nil && !w.isDuplicate:
		check = deduplication.NewFailedCheck(w.checkSequence, w.start.Id, cmp.Or(w.conflict, w.rejection))
	case !w.isDuplicate:
		check.Deployment = w.start.Deployment
	}
	w.proposal = a.proposer.reserveBytes(check.SizeVT())
	w.proposal.entry.StartChecks = append(w.proposal.entry.StartChecks, check)
	w.proposal.callbacks = append(w.proposal.callbacks, func(isApplied bool) {
		if isApplied {
			a.finishWrite(w)
		}
	})
}

func (a *admission) finishStartCheck(w *write) {
	if w.proposal == nil {
		a.scheduleCallback(idleEntryInterval, func() { a.admitStartCheck(w.checkSequence) })
	}
}

func (a *admission) finishScheduledStart(w *write) {
	if w.refusal != nil {
		a.scheduleCallback(idleEntryInterval, func() { a.admitScheduledStart(w.scheduledSequence) })
		return
	}
	entry := &a.proposer.reserveBytes(0).entry
	entry.ResolvedScheduledStarts = append(entry.ResolvedScheduledStarts, w.scheduledSequence)
}

package leader

import (
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// The leader only logs a cancellation or a termination, and reports what Apply decides. It looks the ID up in the
// history only if the transaction is not open.

// maxEntryCancellations bounds the work of an entry: Apply decodes the whole record of each cancelled transaction.
const maxEntryCancellations = 64

// admitCancellation lets w wait for an admitted start with the same ID, so that w cannot overtake that start.
func (a *admission) admitCancellation(w *write) {
	if start := a.starts.Get(w.idHash, w.cancelledID); start != nil {
		start.successors = append(start.successors, w)
		return
	}
	if open := a.proposals.getOpenEntry(); len(open.GetCancellations())+len(open.GetTerminations()) >= maxEntryCancellations {
		a.proposals.sealEntry()
	}
	batch := a.reserveCommand(w, len(w.cancelledID))
	if w.source.Kind == request.Termination {
		batch.entry.Terminations, batch.terminations = append(batch.entry.Terminations, w.cancelledID), append(batch.terminations, w)
	} else {
		batch.entry.Cancellations, batch.cancellations = append(batch.entry.Cancellations, w.cancelledID), append(batch.cancellations, w)
	}
}

// handleAppliedCancellation takes the result of w as of its own entry. While w waits, it keeps isProposed, so that the end
// of the term reports an unknown outcome.
func (a *admission) handleAppliedCancellation(w *write, result stateview.Cancellation) {
	w.cancelStatus = result.Status
	if w.awaitsOutcome(result.IsOpen) {
		a.awaitAbortReport(w)
	} else {
		a.answerCancellation(w)
	}
}

func (w *write) awaitsOutcome(isOpen bool) bool {
	return isOpen && w.cancelStatus != engine.CancelDisabled && w.cancelStatus != engine.CancelProtected
}

// answerCancellation is called once w is refused, or its transaction is not open.
func (a *admission) answerCancellation(w *write) {
	switch w.cancelStatus {
	case engine.CancelDisabled:
		w.rejection = request.NewError(request.FailedPrecondition,
			"the program of transaction %q has disabled cancellation", w.cancelledID)
	case engine.CancelProtected:
		w.rejection = request.NewError(request.FailedPrecondition,
			"transaction %q has sent a request that may have been processed, and its program does not allow an abort; "+
				"Terminate overrides that", w.cancelledID)
	case engine.CancelNotOpen, engine.CancelPending, engine.CancelJoined:
		w.isProposed, w.checkCount = w.cancelStatus == engine.CancelPending, 1
		a.transactionLookups = append(a.transactionLookups, w)
		return
	case engine.CancelAccepted:
	}
	a.finishWrite(w)
}

// checkCancelledID has a cancellation that found no open transaction retried if its ID is reserved, or has started
// since. The history look-up covers a transaction that has finished since.
func (w *write) checkCancelledID(usage idUsage) {
	if usage.original != nil || usage.reservation != nil {
		w.refusal = NewReservedIDError(w.cancelledID)
	}
}

// handleLateCancellation completes the look-up of a cancellation whose transaction is in the history.
func (a *admission) handleLateCancellation(w *write, errorCode string) {
	switch {
	case errorCode == "":
		w.rejection = request.NewError(request.FailedPrecondition, "transaction %q has already committed", w.cancelledID)
	case errorCode == abortcode.Cancelled && w.cancelStatus == engine.CancelPending:
		w.cancelStatus = engine.CancelAccepted
	default:
		w.isDuplicate, w.result.WasCancelled = true, errorCode == abortcode.Cancelled
	}
	a.completeCheck(w)
}

// finishCancellation is called after the look-up of w.
func (a *admission) finishCancellation(w *write) {
	switch {
	case w.isDuplicate || w.rejection != nil || w.cancelStatus == engine.CancelAccepted:
	case w.cancelStatus == engine.CancelPending:
		w.refusal = a.newPendingError(w) // The look-up has failed, but w may have taken effect.
	case w.refusal == nil:
		w.rejection = request.NewError(request.NotFound, "id: no transaction has the ID %q", w.cancelledID)
	}
	a.finishWrite(w)
}

// newPendingError names this leader, so that a router does not look for another one.
func (a *admission) newPendingError(w *write) *request.Error {
	err := request.NewError(request.OutcomeUnknown,
		"the cancellation of transaction %q is pending; 'reprise tx describe' shows why, and a retry gets its result", w.cancelledID)
	err.LeaderSlot, err.IsCancellationPending = new(uint32(a.self.Slot)), true
	err.BeganCancellation = w.cancelStatus == engine.CancelPending
	return err
}

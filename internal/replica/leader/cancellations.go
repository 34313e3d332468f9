package leader

import (
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// A cancellation is proposed once it has passed the cancellationGate. Its ID is looked up in the history only if Apply
// finds no open transaction.

// maxEntryCancellations bounds the work of an entry: Apply decodes the whole record of each cancelled transaction.
const maxEntryCancellations = 64

// maxFinalResultDelay replaces maxCancellationDelay for an attempt with NeedsFinalResult that has logged the request.
// Together with extendedAbortWait, it is below the 10 s for which those clients wait.
const maxFinalResultDelay = 4 * time.Second

// admitCancellation lets w wait for an admitted start with the same ID, so that w cannot overtake that start.
func (a *admission) admitCancellation(w *write) {
	if start := a.starts.Get(w.idHash, w.cancelledID); start != nil {
		start.successors = append(start.successors, w)
		return
	}
	onRequest := func() time.Duration {
		w.isProposed = true
		if w.source.NeedsFinalResult {
			return maxFinalResultDelay
		}
		return maxCancellationDelay
	}
	a.gateCancellation(w.cancelledID, onRequest, func(isAdmitted, endsRequest bool) {
		if isAdmitted {
			w.endsRequest = endsRequest
			a.proposeCancellation(w)
			return
		}
		w.refusal = request.NewError(request.Overloaded,
			"transaction %q in group %d has unfinished work that precedes this cancellation; retry with the same ID",
			w.cancelledID, a.self.Group)
		if w.isProposed {
			w.refusal = request.NewError(request.OutcomeUnknown,
				"the cancellation of transaction %q in group %d waits for earlier work; retry with the same ID for its result",
				w.cancelledID, a.self.Group)
			w.refusal.LeaderSlot = new(uint32(a.self.Slot))
		}
		a.finishWrite(w)
	})
}

func (a *admission) proposeCancellation(w *write) {
	if len(a.proposals.getOpenEntry().GetCancellations()) >= maxEntryCancellations {
		a.proposals.sealEntry()
	}
	batch := a.reserveCommand(w, len(w.cancelledID))
	batch.entry.Cancellations = append(batch.entry.Cancellations, w.cancelledID)
	batch.cancellations = append(batch.cancellations, w)
}

func (a *admission) handleAppliedCancellation(w *write, result stateview.Cancellation) {
	if w.request == nil {
		return // The gate has completed a logged request.
	}
	if result.IsOpen && result.Status != engine.CancelDisabled {
		// w keeps isProposed, so that the end of the term reports an unknown outcome.
		w.isDuplicate = result.Status == engine.CancelNotOpen && (!w.endsRequest || !result.WasCancelled)
		a.awaitAbortReport(w)
		return
	}
	w.isProposed = false
	switch result.Status {
	case engine.CancelDisabled:
		w.rejection = request.NewError(request.FailedPrecondition,
			"the program of transaction %q has disabled cancellation", w.cancelledID)
	case engine.CancelNotOpen:
		w.checkCount = 1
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
	w.isDuplicate, w.endsRequest = errorCode != "", w.endsRequest && errorCode == abortcode.Cancelled
	if errorCode == "" {
		w.rejection = request.NewError(request.FailedPrecondition,
			"transaction %q has already committed", w.cancelledID)
	}
	a.completeCheck(w)
}

// finishCancellation is called after the look-up of w.
func (a *admission) finishCancellation(w *write) {
	if !w.isDuplicate && w.refusal == nil && w.rejection == nil {
		w.rejection = request.NewError(request.NotFound, "id: no transaction has the ID %q", w.cancelledID)
	}
	w.isDuplicate = w.isDuplicate && !w.endsRequest
	a.finishWrite(w)
}

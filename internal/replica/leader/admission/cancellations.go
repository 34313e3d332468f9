package admission

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// The leader only logs a cancellation or a termination, and reports what Apply decides. It looks the ID up in the
// history only if the transaction is not open.

// maxEntryCancellations bounds the work of an entry: Apply decodes the whole record of each cancelled transaction.
const maxEntryCancellations = 64

// admitCancellation lets w wait for an admitted start with the same ID, so that w cannot overtake that start.
func (a *Controller) admitCancellation(w *write) {
	if start := a.starts.Get(w.idHash, w.cancelledID); start != nil {
		start.successors = append(start.successors, w)
		return
	}
	a.queueWrite(w)
}

// beginCancellation is called when w gets its slot.
func (a *Controller) beginCancellation(w *write) {
	if open := a.Proposals.GetOpenEntry(); len(open.GetCancellations())+len(open.GetTerminations()) >= maxEntryCancellations {
		a.Proposals.SealEntry()
	}
	batch := a.reserveCommand(w, len(w.cancelledID)+len(w.source.Sender))
	if w.source.Kind == request.Termination {
		batch.entry.Terminations, batch.terminations = append(batch.entry.Terminations, w.cancelledID), append(batch.terminations, w)
		batch.entry.TerminationSubjects = append(batch.entry.TerminationSubjects, w.source.Sender)
	} else {
		batch.entry.Cancellations, batch.cancellations = append(batch.entry.Cancellations, w.cancelledID), append(batch.cancellations, w)
		batch.entry.CancellationSubjects = append(batch.entry.CancellationSubjects, w.source.Sender)
	}
}

// handleAppliedCancellation takes the result of w as of its own entry. While w waits, it keeps isProposed, so that the end
// of the term reports an unknown outcome.
func (a *Controller) handleAppliedCancellation(w *write, result stateview.Cancellation) {
	w.cancelStatus = result.Status
	if w.awaitsOutcome(result.IsOpen) {
		a.awaitAbortReport(w)
	} else {
		a.answerCancellation(w)
	}
}

func (w *write) awaitsOutcome(isOpen bool) bool {
	return isOpen && w.cancelStatus != engine.CancelDisabled && w.cancelStatus != engine.CancelProtected && w.cancelStatus != engine.CancelFrozen
}

// answerCancellation is called once w is refused, or its transaction is not open.
func (a *Controller) answerCancellation(w *write) {
	switch w.cancelStatus {
	case engine.CancelDisabled:
		w.rejection = newStageRefusal("the program of transaction %q has disabled cancellation", w.cancelledID)
	case engine.CancelProtected:
		w.rejection = newStageRefusal(
			"transaction %q has sent a request that may have been processed, and its program does not allow an abort; "+
				"Terminate overrides that", w.cancelledID)
	case engine.CancelNotOpen, engine.CancelPending, engine.CancelJoined:
		w.isProposed, w.checkCount = w.cancelStatus == engine.CancelPending, 1
		a.transactionLookups = append(a.transactionLookups, w)
		return
	case engine.CancelFrozen:
		w.isProposed = false
		w.refusal = request.NewRedirect(a.State.ShardMap.GetEpoch(), "transaction %q is part of a move of shards", w.cancelledID)
	case engine.CancelAccepted:
	}
	a.finishWrite(w)
}

// newStageRefusal refuses a cancellation for a reason that ends with the transaction's present stage at the latest.
func newStageRefusal(format string, arguments ...any) *request.Error {
	err := request.NewError(request.FailedPrecondition, format, arguments...)
	err.MayCancelLater = true
	return err
}

// checkCancelledID has a cancellation that found no open transaction retried if its ID is reserved, or has started
// since. The history look-up covers a transaction that has finished since.
func (w *write) checkCancelledID(usage idUsage) {
	if usage.original != nil || usage.reservation != nil {
		w.refusal = NewReservedIDError(w.cancelledID)
	}
}

// handleLateCancellation completes the look-up of a cancellation whose transaction is in the history.
func (a *Controller) handleLateCancellation(w *write, errorCode string) {
	switch {
	case errorCode == "":
		w.rejection = request.NewError(request.FailedPrecondition, "transaction %q has already committed", w.cancelledID)
	case errorCode == abortcode.Cancelled && w.cancelStatus == engine.CancelPending:
		w.cancelStatus = engine.CancelAccepted
	default:
		w.isDuplicate = true
		w.result.WasCancelled = errorCode == abortcode.Cancelled || errorCode == abortcode.Terminated && w.source.Kind == request.Termination
	}
	a.completeCheck(w)
}

// finishCancellation is called after the look-up of w.
func (a *Controller) finishCancellation(w *write) {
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
func (a *Controller) newPendingError(w *write) *request.Error {
	err := request.NewError(request.OutcomeUnknown,
		"the cancellation of transaction %q is pending; 'reprise tx describe' shows why, and a retry gets its result", w.cancelledID)
	err.LeaderSlot, err.IsCancellationPending = new(uint32(a.Self.Slot)), true
	err.BeganCancellation = w.cancelStatus == engine.CancelPending || w.cancelStatus == engine.CancelAccepted
	return err
}

const (
	// maxCancellationDelay bounds the time for which an applied cancellation delays the answer to its batch.
	maxCancellationDelay = 500 * time.Millisecond
	// A query for more than maxUnthrottledWaiters delays the next by queryIntervalPerWaiter for each. Otherwise the
	// cost of a bulk cancellation would be quadratic.
	maxUnthrottledWaiters  = 256
	queryIntervalPerWaiter = 10 * time.Microsecond
	// A cancellation that has caused the abort and is alone in its request waits for extendedAbortWait, which exceeds the
	// engine's timeout for releases, because its retry would get duplicate. maxExtendedAbortWaiters leaves most of the 20
	// batches that a Go client of format version 3 has in flight to its other writes.
	extendedAbortWait       = 3500 * time.Millisecond
	maxExtendedAbortWaiters = 8
)

// abortWaiters holds the pending cancellations, and those whose aborted transactions wait for their participants.
// An earlier success would let the client see the transaction as open, or its funds as reserved. After
// maxCancellationDelay the client is asked to retry, because the other writes of its batch wait for the same response.
type abortWaiters struct {
	// waiters is in order of deadline, except for the extendedCount ones with isExtended.
	waiters       []abortWaiter
	extendedCount int
	// isQuerying is set while a query has taken the earlier waiters.
	isQuerying bool
	// count includes the waiters of that query.
	count int
	// isQueryDue is set if an entry was applied before nextQueryTime.
	isQueryDue    bool
	nextQueryTime time.Duration
}

type abortWaiter struct {
	cancellation *write
	deadline     time.Duration
	isExtended   bool
}

func (a *Controller) awaitAbortReport(w *write) {
	a.aborts.count++
	a.releaseSlot(w)
	waiter := abortWaiter{cancellation: w, deadline: a.Loop.Now() + maxCancellationDelay}
	if w.cancelStatus == engine.CancelAccepted && len(w.request.writes) == 1 && a.aborts.extendedCount < maxExtendedAbortWaiters {
		waiter.deadline, waiter.isExtended = a.Loop.Now()+extendedAbortWait, true
		a.aborts.extendedCount++
	}
	a.aborts.waiters = append(a.aborts.waiters, waiter)
}

// HandleTick publishes the refusals, and answers the cancellations whose wait has timed out.
func (a *Controller) HandleTick() {
	a.updateRefusals()
	earliest := a.aborts.waiters[:min(len(a.aborts.waiters), a.aborts.extendedCount+1)]
	if a.aborts.isQueryDue || slices.ContainsFunc(earliest, func(w abortWaiter) bool { return a.Loop.Now() >= w.deadline }) {
		a.queryAborts()
	}
}

// queryAborts is called for each applied entry. An unanswered query sees that entry too.
func (a *Controller) queryAborts() {
	if a.aborts.isQuerying || len(a.aborts.waiters) == 0 {
		return
	}
	now := a.Loop.Now()
	a.aborts.isQueryDue = now < a.aborts.nextQueryTime
	if a.aborts.isQueryDue {
		return
	}
	waiters, ids := a.aborts.waiters, make([]string, len(a.aborts.waiters))
	a.aborts.waiters, a.aborts.isQuerying = nil, true
	if len(waiters) > maxUnthrottledWaiters {
		a.aborts.nextQueryTime = now + min(time.Duration(len(waiters))*queryIntervalPerWaiter, maxCancellationDelay)
	}
	results := make([]stateview.Cancellation, len(waiters))
	for i, waiter := range waiters {
		ids[i], results[i].Status = waiter.cancellation.cancelledID, waiter.cancellation.cancelStatus
	}
	term.QueryState(a.Link, func(copier *stateview.Copier) []stateview.Cancellation {
		for i, id := range ids {
			results[i] = copier.GetReader().GetCancellation(id, results[i].Status)
		}
		return results
	}, func(results []stateview.Cancellation) {
		newWaiters := a.aborts.waiters
		a.aborts.waiters, a.aborts.isQuerying = nil, false
		for i, waiter := range waiters {
			a.continueAbortWaiter(waiter, results[i])
		}
		a.aborts.waiters = append(a.aborts.waiters, newWaiters...)
		if len(newWaiters) > 0 {
			a.queryAborts()
		}
	})
}

func (a *Controller) continueAbortWaiter(waiter abortWaiter, result stateview.Cancellation) {
	w := waiter.cancellation
	w.cancelStatus = result.Status
	awaitsOutcome := w.awaitsOutcome(result.IsOpen)
	if awaitsOutcome && a.Loop.Now() < waiter.deadline && result.ArchiveWait != engine.ArchiveWaitOverdue {
		a.aborts.waiters = append(a.aborts.waiters, waiter)
		return
	}
	if waiter.isExtended {
		a.aborts.extendedCount--
	}
	a.aborts.count--
	switch {
	case !awaitsOutcome:
		a.answerCancellation(w)
		return
	case result.ArchiveWait == engine.ArchiveWaitOverdue:
		w.refusal = request.NewArchiveError(w.cancelledID)
	case w.cancelStatus.IsUndecided(), result.ArchiveWait == engine.ArchiveWaitRecent:
		w.refusal = a.newPendingError(w)
	default:
		code := request.OutcomeUnknown
		if w.cancelStatus == engine.CancelNotOpen {
			code = request.Overloaded // This attempt had no effect.
		}
		w.refusal = request.NewError(code,
			"the abort of transaction %q is not reported after %v; retry with the same ID", w.cancelledID, maxCancellationDelay)
		w.refusal.CausedAbort = code == request.OutcomeUnknown
	}
	a.finishWrite(w)
}

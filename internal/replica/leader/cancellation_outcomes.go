package leader

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// maxCancellationDelay bounds the time for which an applied cancellation delays the answer to its batch.
	maxCancellationDelay = 500 * time.Millisecond
	// maxExemptAbortWaiters is the number of waiters that do not count as unfinished writes in the load check.
	maxExemptAbortWaiters = 1 << 18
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

func (a *admission) awaitAbortReport(w *write) {
	a.aborts.count++
	waiter := abortWaiter{cancellation: w, deadline: a.loop.Now() + maxCancellationDelay}
	if w.cancelStatus == engine.CancelAccepted && len(w.request.writes) == 1 && a.aborts.extendedCount < maxExtendedAbortWaiters {
		waiter.deadline, waiter.isExtended = a.loop.Now()+extendedAbortWait, true
		a.aborts.extendedCount++
	}
	a.aborts.waiters = append(a.aborts.waiters, waiter)
}

func (a *admission) handleTick() {
	earliest := a.aborts.waiters[:min(len(a.aborts.waiters), a.aborts.extendedCount+1)]
	if a.aborts.isQueryDue || slices.ContainsFunc(earliest, func(w abortWaiter) bool { return a.loop.Now() >= w.deadline }) {
		a.queryAborts()
	}
}

// queryAborts is called for each applied entry. An unanswered query sees that entry too.
func (a *admission) queryAborts() {
	if a.aborts.isQuerying || len(a.aborts.waiters) == 0 {
		return
	}
	now := a.loop.Now()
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
	queryState(a.link, func(copier *stateview.Copier) []stateview.Cancellation {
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

func (a *admission) continueAbortWaiter(waiter abortWaiter, result stateview.Cancellation) {
	w := waiter.cancellation
	w.cancelStatus = result.Status
	awaitsOutcome := w.awaitsOutcome(result.IsOpen)
	if awaitsOutcome && a.loop.Now() < waiter.deadline {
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
	case w.cancelStatus.IsUndecided():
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

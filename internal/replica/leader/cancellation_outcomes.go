package leader

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// maxExemptAbortWaiters is the number of waiters that do not count as unfinished writes in the load check.
	maxExemptAbortWaiters = 1 << 18
	// A query for more than maxUnthrottledWaiters delays the next by queryIntervalPerWaiter for each. Otherwise the
	// cost of a bulk cancellation would be quadratic.
	maxUnthrottledWaiters  = 256
	queryIntervalPerWaiter = 10 * time.Microsecond
)

// abortWaiters holds the cancellations whose aborted transactions stay open until their participants have released.
// An earlier answer would let the client see the transaction as open, or its funds as reserved. After
// maxCancellationDelay the client is asked to retry, because the other writes of its batch wait for the same response.
type abortWaiters struct {
	// waiters is in order of deadline.
	waiters []abortWaiter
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
}

func (a *admission) awaitAbortReport(w *write) {
	a.aborts.count++
	a.aborts.waiters = append(a.aborts.waiters, abortWaiter{w, a.loop.Now() + maxCancellationDelay})
}

func (a *admission) handleTick() {
	if a.aborts.isQueryDue || len(a.aborts.waiters) > 0 && a.loop.Now() >= a.aborts.waiters[0].deadline {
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
	for i, waiter := range waiters {
		ids[i] = waiter.cancellation.cancelledID
	}
	queryOpenTransactions(a.link, ids, func(isOpen []bool) {
		newWaiters := a.aborts.waiters
		a.aborts.waiters, a.aborts.isQuerying = nil, false
		for i, waiter := range waiters {
			a.continueAbortWaiter(waiter, isOpen[i])
		}
		a.aborts.waiters = append(a.aborts.waiters, newWaiters...)
		if len(newWaiters) > 0 {
			a.queryAborts()
		}
	})
}

func queryOpenTransactions(link stateLink, ids []string, done func(isOpen []bool)) {
	queryState(link, func(copier *stateview.Copier) []bool {
		isOpen := make([]bool, len(ids))
		for i, id := range ids {
			_, isOpen[i] = copier.GetState().FindTransactionNumber(id)
		}
		return isOpen
	}, done)
}

func (a *admission) continueAbortWaiter(waiter abortWaiter, isOpen bool) {
	w := waiter.cancellation
	if isOpen && a.loop.Now() < waiter.deadline {
		a.aborts.waiters = append(a.aborts.waiters, waiter)
		return
	}
	if isOpen {
		code := request.OutcomeUnknown
		if w.isDuplicate {
			code = request.Overloaded // This attempt had no effect.
		}
		w.isDuplicate, w.refusal = false, request.NewError(code,
			"the abort of transaction %q is not reported after %v; retry with the same ID",
			w.cancelledID, maxCancellationDelay)
		w.refusal.CausedAbort = code == request.OutcomeUnknown
	}
	a.aborts.count--
	a.finishWrite(w)
}

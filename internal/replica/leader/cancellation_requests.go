package leader

import (
	"math"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// cancellationRequests mirrors the proposed and the logged elements of Entry.cancellation_requests. Rule 1 of the
// cancellationGate applies to their transactions without a time limit. The gate completes a request itself only after
// claimSuspension without an attempt, so that a client that retries learns that its call has caused the abort.
type cancellationRequests struct {
	byID map[string]*cancellationRequest
	// queue has each element of byID that is not being checked, and ended ones.
	queue fifo.Queue[*cancellationRequest]
	// checkCount is the number of requests that are being checked.
	checkCount int
}

type cancellationRequest struct {
	id string
	// dueTime is when the gate begins to check the request without an attempt.
	dueTime time.Duration
	// isCompletionProposed is set by continueRetry. The request remains, so that the next attempt is no duplicate.
	isCompletionProposed bool
}

func (g *cancellationGate) proposeRequest(id string, fetches []stateview.FetchKey) {
	id = strings.Clone(id)
	var exemptFetches []*enginepb.FetchClaim
	byteCount := len(id)
	for _, key := range fetches {
		job := g.fetches.findJob(key)
		// The reply of a sent job without a retry is on its way into the log.
		if job != nil && !job.IsClaimed && !g.fetches.isExempt(job) && (job.attempt != nil || job.isSent && job.retry == nil) {
			job.suspension.isExemptionProposed = true
			fetch := &enginepb.FetchClaim{Transaction: key.Transaction, Operation: key.Operation}
			exemptFetches, byteCount = append(exemptFetches, fetch), byteCount+fetch.SizeVT()
		}
	}
	entry := g.proposals.reserveEntry(byteCount)
	entry.ExemptFetches = append(entry.ExemptFetches, exemptFetches...)
	entry.CancellationRequests = append(entry.CancellationRequests, id)
	g.addRequest(id)
}

// addRequest takes a request that this leader has proposed or inherited.
func (g *cancellationGate) addRequest(id string) {
	if g.requests.byID == nil {
		g.requests.byID = map[string]*cancellationRequest{}
	}
	r := &cancellationRequest{id: id, dueTime: g.getNow() + claimSuspension}
	g.requests.byID[id] = r
	g.requests.queue.Push(r)
	g.fetches.suspendClaims(id, math.MaxInt64)
}

// queueDueRequests starts the checks of at most one entry's cancellations, and none while the log lags.
func (g *cancellationGate) queueDueRequests() {
	requests := &g.requests
	for range min(requests.queue.Len(), cancellationChecksPerTick) {
		switch r := requests.queue.Peek(); {
		case requests.byID[r.id] != r:
			requests.queue.Pop()
		case g.getNow() < r.dueTime:
			requests.queue.Push(requests.queue.Pop())
		case requests.checkCount >= maxEntryCancellations || g.proposals.sealed.Len() >= maxUnappliedEntries:
			return
		default:
			requests.checkCount++
			g.unchecked = append(g.unchecked, &gatedCancellation{id: requests.queue.Pop().id})
		}
	}
}

// continueRequest handles the result of a check that queueDueRequests has started.
func (g *cancellationGate) continueRequest(id string, t *cancellationTarget) {
	g.requests.checkCount--
	r := g.requests.byID[id]
	switch {
	case r == nil:
		return
	case g.getNow() < r.dueTime: // An attempt has arrived since.
	case t.number != 0 && g.state.Restoration.GetHoldsTimers():
		// In the source cluster, the transaction may have committed. It cannot repeat that work during the pause.
		r.dueTime = g.getNow() + claimSuspension
	case g.checkTarget(t):
		g.completeRequest(id)
		g.endWait(id, t)
		return
	}
	g.requests.queue.Push(r)
}

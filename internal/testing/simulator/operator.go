package simulator

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/replica"
)

// reconciliationCount is how often a workload's operator answers the unresolved requests of each group.
const reconciliationCount = 8

const (
	// endedRetriesCause is the cause of the hold that RESOLUTION_ACTION_FAIL puts on a request with automatic retries.
	endedRetriesCause = "an operator has ended its retries"
	// endedRetriesInterval is how often the operator looks for such holds.
	endedRetriesInterval = time.Second
)

// ListUnresolvedRequests passes the first page of the group's unresolved requests to done.
func (c *Cluster) ListUnresolvedRequests(group int, done func([]*reprisev1.UnresolvedRequest)) {
	callUntilSuccess(c, func() *Node { return c.drawTarget(group) }, requestTimeout,
		func(r *replica.Replica, reply func(*reprisev1.ListUnresolvedRequestsResponse, *reprisev1.Error)) {
			replicaapi.ListUnresolvedRequests(r, 0, reply)
		}, func(page *reprisev1.ListUnresolvedRequestsResponse) { done(page.Requests) })
}

// Resolve makes one attempt to submit resolution, and passes its error or refusal to done.
func (c *Cluster) Resolve(resolution *enginepb.FetchResolution, done func(*reprisev1.Error)) {
	resolution.CallId = cmp.Or(resolution.CallId, c.random.Uint64()|1)
	callNode(c, c.drawTarget(c.drawOwner(keyspace.GetTransactionShard(resolution.TransactionId))), requestTimeout,
		func(r *replica.Replica, reply func(*reprisev1.ResolveRequestsResponse, *reprisev1.Error)) {
			replicaapi.ResolveRequests(r, []*enginepb.FetchResolution{resolution}, reply)
		}, func(response *reprisev1.ResolveRequestsResponse, err *reprisev1.Error) {
			if err == nil {
				err = response.Results[0].Error
			}
			done(err)
		})
}

// scheduleReconciliations answers unresolved requests at random, so that resolutions race with attempts and each other.
func (w *workload) scheduleReconciliations(duration time.Duration) {
	for index := range reconciliationCount * len(w.groups) {
		w.Schedule(w.drawDuration(0, duration), func() { w.ListUnresolvedRequests(index%len(w.groups), w.scheduleResolutions) })
	}
	w.repeatEvery(endedRetriesInterval, w.resolveEndedRetries)
}

// resolveEndedRetries makes the second call for each request that the operator's first call has put on hold. The first
// call's response cannot trigger it: that call may apply after its timeout, and the transaction may then move. Other
// requests get no answer here, so the liveness check still requires them to end without an operator.
func (w *workload) resolveEndedRetries() {
	for group := range w.groups {
		// Reading the checker's state sends no message and draws no random number in a schedule without such a hold.
		page := replicaapi.ConvertUnresolvedPage(w.Checker.GetState(group).ListUnresolvedRequests(0))
		if len(filterEndedRetries(page.Requests)) > 0 {
			w.ListUnresolvedRequests(group, func(requests []*reprisev1.UnresolvedRequest) { w.scheduleResolutions(filterEndedRetries(requests)) })
		}
	}
}

func filterEndedRetries(requests []*reprisev1.UnresolvedRequest) []*reprisev1.UnresolvedRequest {
	return slices.DeleteFunc(requests, func(request *reprisev1.UnresolvedRequest) bool { return request.Cause != endedRetriesCause })
}

func (w *workload) scheduleResolutions(requests []*reprisev1.UnresolvedRequest) {
	for _, request := range requests {
		w.Schedule(w.drawDelay(), func() { w.Resolve(w.drawResolution(request), func(*reprisev1.Error) {}) })
	}
}

func (w *workload) drawResolution(request *reprisev1.UnresolvedRequest) *enginepb.FetchResolution {
	resolution := &enginepb.FetchResolution{TransactionId: request.TransactionId, IdempotencyKey: request.Key, Attempt: request.Attempt, Action: drawElement(w.random,
		enginepb.ResolutionAction_RESOLUTION_ACTION_REPLY, enginepb.ResolutionAction_RESOLUTION_ACTION_FAIL,
		enginepb.ResolutionAction_RESOLUTION_ACTION_UNKNOWN, enginepb.ResolutionAction_RESOLUTION_ACTION_SEND)}
	if resolution.Action == enginepb.ResolutionAction_RESOLUTION_ACTION_REPLY {
		resolution.HttpStatus, resolution.Reply = http.StatusOK, w.drawQuote()
	}
	return resolution
}

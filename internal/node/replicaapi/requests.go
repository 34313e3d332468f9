package replicaapi

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// ListUnresolvedRequests is the Handler of ListUnresolvedRequests.
func ListUnresolvedRequests(r *replica.Replica, cursor uint64, done Callback[*reprisev1.ListUnresolvedRequestsResponse]) {
	r.Transactions.ListUnresolvedRequests(cursor, convertAnswer(done, ConvertUnresolvedPage))
}

// ConvertUnresolvedPage returns the API's form of page.
func ConvertUnresolvedPage(page engine.UnresolvedPage) *reprisev1.ListUnresolvedRequestsResponse {
	response := &reprisev1.ListUnresolvedRequestsResponse{Cursor: page.NextNumber}
	for _, unresolved := range page.Requests {
		pending, hold := unresolved.Pending, unresolved.Pending.Fetch.Hold
		chosen := httprequest.Decode(pending.Body)
		response.Requests = append(response.Requests, &reprisev1.UnresolvedRequest{
			TransactionId: unresolved.TransactionID, Operation: pending.Id, Key: unresolved.IdempotencyKey, Attempt: unresolved.Attempt,
			Endpoint: pending.Endpoint, Body: signing.FormatBody(chosen.Body), IsHeld: hold != nil, Cause: hold.GetDetail(),
			IsInFlight: pending.Claimed, IsFromRestore: hold.GetIsFromRestore(), FirstSendTimeMicros: pending.Fetch.FirstSendTime,
			IsInDoubt: unresolved.IsInDoubt, HasHeldId: unresolved.HasHeldID, IsUnconfirmed: unresolved.IsUnconfirmed,
			Method: chosen.Method, Path: chosen.Path, Headers: chosen.Headers.ToMap(),
		})
	}
	return response
}

// ResolveRequests is the Handler of ResolveRequests.
func ResolveRequests(r *replica.Replica, commands []*enginepb.FetchResolution, done Callback[*reprisev1.ResolveRequestsResponse]) {
	r.Transactions.ResolveRequests(commands, convertAnswer(done, func(refusals []*request.Error) *reprisev1.ResolveRequestsResponse {
		response := &reprisev1.ResolveRequestsResponse{}
		for _, refusal := range refusals {
			response.Results = append(response.Results, &reprisev1.ResolutionResult{Error: rpc.ToAPIError(refusal)})
		}
		return response
	}))
}

// ExtendDeadlines is the Handler of ExtendDeadlines.
func ExtendDeadlines(r *replica.Replica, changes []*enginepb.DeadlineChange, done Callback[*reprisev1.ExtendDeadlinesResponse]) {
	r.Transactions.ExtendDeadlines(changes, convertAnswer(done, func(endedIDs []string) *reprisev1.ExtendDeadlinesResponse {
		return &reprisev1.ExtendDeadlinesResponse{EndedIds: endedIDs}
	}))
}

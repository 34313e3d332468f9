package client

import (
	"context"
	"encoding/json"
	"iter"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
)

// UnresolvedRequest is a request with effects that the service may have processed, and that has no recorded answer.
type UnresolvedRequest struct {
	TransactionID string
	Operation     uint32
	// Key is the header Idempotency-Key.
	Key string
	// Attempt tells the sendings under Key apart. It changes after ResolveSend, with the program's retry after
	// ResolveFailed, in a restore, and when the automatic retries of a request to an idempotent endpoint end.
	Attempt  string
	Endpoint string
	// Method, Path and Headers are empty for a POST of JSON to the endpoint's URL. Path is the escaped path and query after it.
	Method, Path string
	Headers      map[string]string
	// Body is a JSON string for a form, and null if the request has none.
	Body json.RawMessage
	// IsHeld means that no further attempt starts. Cause says why.
	IsHeld bool
	Cause  string
	// IsInFlight means that a retry is in progress, during which Resolve is refused.
	IsInFlight bool
	// IsFromRestore means that the source cluster of a restore may have sent it.
	IsFromRestore bool
	// The release of an endpoint sends no request that the source sent before the backup to a service that is not
	// idempotent, and none whose transaction has a dismissed orphan.
	IsInDoubt, HasHeldID bool
	// FirstSendTime is that of the first attempt that may have been processed, or zero if it is unknown.
	FirstSendTime time.Time
	// IsUnconfirmed means that its transaction awaits [Client.ConfirmTransactions].
	IsUnconfirmed bool
}

// ListUnresolvedRequests yields the unresolved requests of all groups, except those whose first attempt is in flight.
// It ends after an error. It needs the scope inspect, and a connection to each leader.
func (c *Client) ListUnresolvedRequests(ctx context.Context) iter.Seq2[UnresolvedRequest, error] {
	return func(yield func(UnresolvedRequest, error) bool) {
		if err := c.visitUnresolvedRequests(ctx, func(request *reprisev1.UnresolvedRequest) bool {
			return yield(convertUnresolvedRequest(request), nil)
		}); err != nil {
			yield(UnresolvedRequest{}, err)
		}
	}
}

func (c *Client) visitUnresolvedRequests(ctx context.Context, visit func(*reprisev1.UnresolvedRequest) (continues bool)) error {
	visitedKeys := map[string]bool{}
	return scanGroups(ctx, c, reprisev1connect.NewRequestServiceClient,
		func(ctx context.Context, service reprisev1connect.RequestServiceClient, cursor uint64) (*reprisev1.ListUnresolvedRequestsResponse, error) {
			return service.ListUnresolvedRequests(ctx, &reprisev1.ListUnresolvedRequestsRequest{Cursor: cursor})
		}, func(page *reprisev1.ListUnresolvedRequestsResponse) bool {
			for _, request := range page.Requests {
				if !visitedKeys[request.Key] && !visit(request) {
					return false
				}
				visitedKeys[request.Key] = true
			}
			return true
		})
}

func convertUnresolvedRequest(request *reprisev1.UnresolvedRequest) UnresolvedRequest {
	converted := UnresolvedRequest{
		TransactionID: request.TransactionId, Operation: request.Operation, Key: request.Key, Attempt: request.Attempt, Endpoint: request.Endpoint,
		Body: request.Body, IsHeld: request.IsHeld, Cause: request.Cause, IsInFlight: request.IsInFlight, IsFromRestore: request.IsFromRestore,
		IsInDoubt: request.IsInDoubt, HasHeldID: request.HasHeldId, Method: request.Method, Path: request.Path, Headers: request.Headers,
		IsUnconfirmed: request.IsUnconfirmed,
	}
	if request.FirstSendTimeMicros != 0 {
		converted.FirstSendTime = time.UnixMicro(request.FirstSendTimeMicros)
	}
	return converted
}

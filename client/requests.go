package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// UnresolvedRequest is a request with effects that the service may have processed, and that has no recorded answer.
type UnresolvedRequest struct {
	TransactionID string
	Operation     uint32
	// Key is the header Idempotency-Key.
	Key      string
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
	// ExpiryTime is the earliest deadline of the transaction, or zero. See [Client.ReleaseEndpoint].
	ExpiryTime time.Time
}

// ResolutionAction is what an operator has found out about a request.
type ResolutionAction string

// The values of ResolutionAction.
const (
	// ResolveReply gives the program Resolution.Reply as the service's answer.
	ResolveReply ResolutionAction = "reply"
	// ResolveFailed states that the request had no effect. The program gets ErrFetchFailed.
	ResolveFailed ResolutionAction = "failed"
	// ResolveUnknown gives the program ErrOutcomeUnknown.
	ResolveUnknown ResolutionAction = "unknown"
	// ResolveSend states that a held request had no effect, and sends it again with the same key.
	ResolveSend ResolutionAction = "send"
)

// Resolution is an operator's answer to the request with the idempotency key Key.
type Resolution struct {
	TransactionID, Key string
	Action             ResolutionAction
	// Reply and HTTPStatus are what the service has answered. For ResolveReply the status defaults to 200. With a final
	// 4xx status, the program gets ErrFetchFailed with a StatusError.
	Reply      json.RawMessage
	HTTPStatus int
	// Headers are those of the reply, for a program that uses FetchResponse.
	Headers map[string]string
}

// ListUnresolvedRequests yields the unresolved requests of all groups, except those whose first attempt is in flight.
// It ends after an error. It needs the scope admin, and a connection to each leader.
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
		TransactionID: request.TransactionId, Operation: request.Operation, Key: request.Key, Endpoint: request.Endpoint,
		Body: request.Body, IsHeld: request.IsHeld, Cause: request.Cause, IsInFlight: request.IsInFlight, IsFromRestore: request.IsFromRestore,
		IsInDoubt: request.IsInDoubt, HasHeldID: request.HasHeldId, Method: request.Method, Path: request.Path, Headers: request.Headers,
	}
	if request.ExpiryTimeMicros != 0 {
		converted.ExpiryTime = time.UnixMicro(request.ExpiryTimeMicros)
	}
	if request.FirstSendTimeMicros != 0 {
		converted.FirstSendTime = time.UnixMicro(request.FirstSendTimeMicros)
	}
	return converted
}

// Resolve records an answer to a waiting request, and stops its attempts. It fails with ErrFailedPrecondition while an
// attempt is in flight or if the request has another answer, and with ErrNotFound if the transaction is not open.
func (c *Client) Resolve(ctx context.Context, resolution Resolution) error {
	return c.ResolveAll(ctx, []Resolution{resolution})[0]
}

// ResolveAll is Resolve for any number of requests. It returns one error or nil for each.
func (c *Client) ResolveAll(ctx context.Context, resolutions []Resolution) []error {
	failures, messages, ids := make([]error, len(resolutions)), make([]*reprisev1.Resolution, len(resolutions)), make([]string, len(resolutions))
	var validIndexes []int
	for index, resolution := range resolutions {
		messages[index], failures[index], ids[index] = resolution.encodeMessage(), resolution.Validate(), resolution.TransactionID
		if failures[index] == nil {
			validIndexes = append(validIndexes, index)
		}
	}
	c.visitHomes(ctx, ids, validIndexes, func(group int, indexes []int) (movedIndexes []int) {
		for len(indexes) > 0 {
			request := newResolutionBatch(messages, indexes)
			batch := indexes[:len(request.Resolutions)]
			response, hasMoved, err := callHome(ctx, c, group, ids, batch, reprisev1connect.NewRequestServiceClient,
				reprisev1connect.RequestServiceClient.ResolveRequests, request)
			for position, index := range batch {
				switch {
				case err != nil:
					failures[index] = err
				case hasMoved || response.Results[position].Error.GetShardMapEpoch() != 0:
					failures[index] = errResolutionMoved
				case response.Results[position].Error != nil:
					failures[index] = newError(response.Results[position].Error, nil)
				default:
					failures[index] = nil
				}
			}
			acceptRecordedResolutions(request, failures, batch, func(id string) ([]Transaction, error) { return c.LookupWithAudit(ctx, id) })
			for _, index := range batch {
				if errors.Is(failures[index], errResolutionMoved) {
					movedIndexes = append(movedIndexes, index)
				}
			}
			indexes = indexes[len(batch):]
		}
		return movedIndexes
	})
	return failures
}

// errResolutionMoved marks a resolution that is sent again, unless an earlier attempt has recorded it.
var errResolutionMoved = fmt.Errorf("%w: its shard is moving", ErrFailedPrecondition)

// acceptRecordedResolutions clears each error that an earlier attempt of request has caused, by ending the
// transaction or its stage. The error of the resolution at a position is failures[indexes[position]].
func acceptRecordedResolutions(
	request *reprisev1.ResolveRequestsRequest, failures []error, indexes []int, lookupAudit func(id string) ([]Transaction, error),
) {
	for position, resolution := range request.Resolutions {
		failure := &failures[indexes[position]]
		if !errors.Is(*failure, ErrNotFound) && !errors.Is(*failure, ErrFailedPrecondition) {
			continue
		}
		isRecorded, err := findResolution(resolution.TransactionId, validation.DeriveResolutionID(request.CallId, position), lookupAudit)
		if err != nil {
			*failure = fmt.Errorf("%w; this call may have ended it, but its record cannot be read: %v", *failure, err)
		} else if isRecorded {
			*failure = nil
		}
	}
}

// maxSearchedStages bounds the look-ups of findResolution.
const maxSearchedStages = 16

// findResolution reports whether the audit of one of the last stages of a transaction has resolutionID.
func findResolution(transactionID string, resolutionID uint64, lookupAudit func(id string) ([]Transaction, error)) (bool, error) {
	id := transactionID
	for range maxSearchedStages {
		var record programpb.Record
		transactions, err := lookupAudit(id)
		if err == nil {
			err = record.UnmarshalVTUnsafe(transactions[0].Audit.GetRecord())
		}
		if err != nil {
			return false, err
		}
		previousStage := transactions[0].Stage - 1
		for _, choice := range record.Choices {
			if choice.ResolutionId == resolutionID {
				return true, nil
			}
			previousStage = max(previousStage, int(choice.StageStart.GetCommittedStageCount()))
		}
		if previousStage <= 0 {
			break
		}
		id = GetStageID(transactionID, previousStage)
	}
	return false, nil
}

// Validate returns the ErrInvalidArgument with which Resolve would refuse r before any call, or nil.
func (r Resolution) Validate() error {
	if _, err := validation.ParseResolution(r.encodeMessage()); err != nil {
		return newError(err, nil)
	}
	return nil
}

func (r Resolution) encodeMessage() *reprisev1.Resolution {
	return &reprisev1.Resolution{
		TransactionId: r.TransactionID, Key: r.Key, Action: string(r.Action), Reply: r.Reply, HttpStatus: uint32(r.HTTPStatus),
		Headers: r.Headers,
	}
}

// newResolutionBatch takes as many of the messages at indexes as fit into one call.
func newResolutionBatch(messages []*reprisev1.Resolution, indexes []int) *reprisev1.ResolveRequestsRequest {
	request, byteCount := &reprisev1.ResolveRequestsRequest{CallId: rand.Uint64() | 1}, 0
	for _, index := range indexes[:min(len(indexes), validation.MaxResolutionCount)] {
		byteCount += messages[index].SizeVT()
		if byteCount > validation.MaxResolutionBytes {
			break
		}
		request.Resolutions = append(request.Resolutions, messages[index])
	}
	return request
}

func callLeaderService[Service, Request, Response any](ctx context.Context, c *Client, group int,
	newService func(connect.HTTPClient, string, ...connect.ClientOption) Service,
	method func(Service, context.Context, Request) (*Response, error), request Request) (*Response, error) {
	return runCall(ctx, c, func(ctx context.Context, request Request) (*Response, error) {
		return routing.CallLeader(ctx, c.router, group, 0, newService,
			func(ctx context.Context, service Service) (*Response, error) {
				return method(service, ctx, request)
			})
	}, request)
}

package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// ResolutionAction is what an operator has found out about a request.
type ResolutionAction string

// The values of ResolutionAction.
const (
	// ResolveReply gives the program Resolution.Reply as the service's answer.
	ResolveReply ResolutionAction = "reply"
	// ResolveFailed states that the request had no effect. The program gets ErrFetchFailed. For a request that is still
	// being repeated, it fails and ends the retries; consult the service again, and repeat it with the new Attempt.
	ResolveFailed ResolutionAction = "failed"
	// ResolveUnknown gives the program ErrOutcomeUnknown.
	ResolveUnknown ResolutionAction = "unknown"
	// ResolveSend states that a held request had no effect, and sends it again with the same key.
	ResolveSend ResolutionAction = "send"
)

// Resolution is an operator's answer to the request with the idempotency key Key.
type Resolution struct {
	TransactionID, Key string
	// Attempt is that of the UnresolvedRequest, as listed before the service's records were consulted. Without it,
	// ResolveSend and a ResolveFailed without a status apply only to the first attempt under Key, and to no idempotent endpoint.
	Attempt string
	Action  ResolutionAction
	// Reply and HTTPStatus are what the service has answered. For ResolveReply the status defaults to 200. With a final
	// 4xx status, the program gets ErrFetchFailed with a StatusError.
	Reply      json.RawMessage
	HTTPStatus int
	// Headers are those of the reply, for a program that uses FetchResponse.
	Headers map[string]string
	// isVerbatim is set for the recorded replies in a release.
	isVerbatim bool
}

// Resolve records an answer to a waiting request, and stops its attempts. It fails with ErrFailedPrecondition while an
// attempt is in flight or if the request has another answer or attempt, and with ErrNotFound if the transaction is not
// open. The former becomes ErrOutcomeUnknown after a call without an answer, which can still arrive. It is safe to
// repeat, also after ErrOutcomeUnknown.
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
	callID, mayHaveApplied := rand.Uint64()|1, make([]bool, len(resolutions))
	c.visitHomes(ctx, ids, validIndexes, func(group int, indexes []int) (movedIndexes []int) {
		for len(indexes) > 0 {
			request := newResolutionBatch(callID, messages, indexes)
			batch := indexes[:len(request.Resolutions)]
			var attempts routing.WriteAttempts
			response, hasMoved, err := callHome(ctx, c, group, ids, batch, reprisev1connect.NewRequestServiceClient,
				routing.TrackAttempts(&attempts, reprisev1connect.RequestServiceClient.ResolveRequests), request)
			commands, _ := validation.ParseResolutions(request, "") // Each has passed Validate.
			for position, index := range batch {
				mayHaveApplied[index] = mayHaveApplied[index] || attempts.HasLostAnswer()
				switch {
				case err != nil && mayHaveApplied[index]:
					failures[index] = newUnknownOutcomeError(err)
				case err != nil:
					failures[index] = err
				case hasMoved || response.Results[position].Error.GetShardMapEpoch() != 0:
					movedIndexes = append(movedIndexes, index)
				case response.Results[position].Error != nil:
					failures[index] = reviewRefusal(newError(response.Results[position].Error, nil), commands[position], mayHaveApplied[index],
						func(id string) ([]Transaction, error) { return c.LookupWithAudit(ctx, id) })
				}
			}
			indexes = indexes[len(batch):]
		}
		return movedIndexes
	})
	return failures
}

// reviewRefusal returns nil if command itself has caused refusal in an earlier attempt, by ending the transaction or its stage.
// If the transaction is open, the cause of a refusal can pass, so it says nothing about an attempt that may still arrive.
func reviewRefusal(refusal error, command *enginepb.FetchResolution, mayHaveApplied bool, lookupAudit func(id string) ([]Transaction, error)) error {
	if !errors.Is(refusal, ErrNotFound) && !errors.Is(refusal, ErrFailedPrecondition) {
		return refusal
	}
	switch isRecorded, err := findResolution(command.TransactionId, command.CallId, lookupAudit); {
	case isRecorded:
		return nil
	case err != nil && mayHaveApplied:
		return newUnknownOutcomeError(fmt.Errorf("%v, and its record cannot be read: %w", refusal, err))
	case mayHaveApplied && errors.Is(refusal, ErrFailedPrecondition):
		return newUnknownOutcomeError(fmt.Errorf("an unanswered attempt may still be recorded; the last attempt was refused: %v", refusal))
	}
	return refusal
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
		TransactionId: r.TransactionID, Key: r.Key, Attempt: r.Attempt, Action: string(r.Action), Reply: r.Reply,
		HttpStatus: uint32(r.HTTPStatus), Headers: r.Headers, IsVerbatim: r.isVerbatim,
	}
}

// newResolutionBatch takes as many of the messages at indexes as fit into one call.
func newResolutionBatch(callID uint64, messages []*reprisev1.Resolution, indexes []int) *reprisev1.ResolveRequestsRequest {
	request, byteCount := &reprisev1.ResolveRequestsRequest{CallId: callID}, 0
	for _, index := range indexes[:min(len(indexes), validation.MaxResolutionCount)] {
		byteCount += messages[index].SizeVT()
		if byteCount > validation.MaxResolutionBytes {
			break
		}
		request.Resolutions = append(request.Resolutions, messages[index])
	}
	return request
}

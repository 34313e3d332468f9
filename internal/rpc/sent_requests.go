package rpc

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// ToAPISentRequests returns the API's form of requests.
func ToAPISentRequests(requests []*programpb.SentRequest) (converted []*reprisev1.SentRequest) {
	for _, request := range requests {
		converted = append(converted, &reprisev1.SentRequest{
			Operation: request.Operation, Endpoint: request.Endpoint, IdempotencyKey: request.IdempotencyKey,
			HasReply: request.HasReply,
		})
	}
	return converted
}

// DecodeSideEffects returns the API's form of outcome.SideEffects, or nil if that is empty.
func DecodeSideEffects(outcome *historypb.Outcome) *reprisev1.SideEffects {
	var details programpb.Abort
	// Apply has encoded them, and the history verifies its checksums.
	if len(outcome.SideEffects) == 0 || details.UnmarshalVT(outcome.SideEffects) != nil {
		return nil
	}
	return &reprisev1.SideEffects{SentRequests: ToAPISentRequests(details.SentRequests), FollowUpId: details.FollowUpId}
}

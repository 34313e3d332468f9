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
	details := decodeAbort(outcome)
	if len(details.GetSentRequests()) == 0 && details.GetFollowUpId() == "" {
		return nil
	}
	return &reprisev1.SideEffects{SentRequests: ToAPISentRequests(details.SentRequests), FollowUpId: details.FollowUpId}
}

// GetCommittedStageCount returns the number of stages that had committed before the abort of outcome.
func GetCommittedStageCount(outcome *historypb.Outcome) uint32 {
	return decodeAbort(outcome).GetCommittedStageCount()
}

func decodeAbort(outcome *historypb.Outcome) *programpb.Abort {
	if len(outcome.SideEffects) == 0 {
		return nil
	}
	details := &programpb.Abort{}
	_ = details.UnmarshalVT(outcome.SideEffects) // Apply has encoded them, and the history verifies its checksums.
	return details
}

package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// addSentRequest is called when pending ends, and the service may have processed it.
func (t *Transaction) addSentRequest(pending *enginepb.PendingOperation, hasReply bool) {
	t.SentRequests = append(t.SentRequests, &programpb.SentRequest{
		Operation: pending.Id, FetchId: pending.FetchId, Endpoint: pending.Endpoint, HasReply: hasReply,
	})
}

// abandonRequest is called when pending ends without an answer.
func (t *Transaction) abandonRequest(pending *enginepb.PendingOperation) {
	if IsUnresolved(pending) {
		t.addSentRequest(pending, false)
	}
}

// ListSentRequests returns a copy of each request with effects of t that may have been processed, including the
// unresolved ones. They have their idempotency keys, and are in order of operation.
func (s *State) ListSentRequests(t *Transaction) (requests []*programpb.SentRequest) {
	addRequest := func(operation uint32, fetchID uint64, endpoint string, hasReply bool) {
		requests = append(requests, &programpb.SentRequest{
			Operation: operation, Endpoint: strings.Clone(endpoint), HasReply: hasReply,
			IdempotencyKey: signing.NewIdempotencyKey(s.GetConfiguration().GetClusterId(), t.Id, operation, fetchID),
		})
	}
	for _, sent := range t.SentRequests {
		addRequest(sent.Operation, sent.FetchId, sent.Endpoint, sent.HasReply)
	}
	for _, pending := range t.Pending {
		if IsUnresolved(pending) {
			addRequest(pending.Id, pending.FetchId, pending.Endpoint, false)
		}
	}
	slices.SortStableFunc(requests, func(a, b *programpb.SentRequest) int { return cmp.Compare(a.Operation, b.Operation) })
	// A reply that exceeds the record's limit is both answered and abandoned.
	return slices.CompactFunc(requests, func(a, b *programpb.SentRequest) bool { return a.Operation == b.Operation })
}

// encodeAbortDetails returns Outcome.abort_details for t, which has aborted.
func (s *State) encodeAbortDetails(t *Transaction) []byte {
	if len(t.SentRequests) == 0 && t.FollowUp == nil {
		return nil
	}
	return wire.Encode(&programpb.Abort{SentRequests: s.ListSentRequests(t), FollowUpId: t.FollowUp.GetId()})
}

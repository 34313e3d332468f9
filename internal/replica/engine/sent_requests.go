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

const firstVersionWithSentRequests = 5

// addSentRequest is called when pending ends, and the service may have processed it.
func (t *Transaction) addSentRequest(pending *enginepb.PendingOperation, hasReply bool) {
	t.SentRequests = append(t.SentRequests, &programpb.SentRequest{
		Operation: pending.Id, FetchId: GetKeyID(pending), Endpoint: pending.Endpoint, HasReply: hasReply,
	})
}

// abandonRequest is called when pending ends without an answer.
func (t *Transaction) abandonRequest(pending *enginepb.PendingOperation) {
	if IsUnresolved(pending) {
		t.addSentRequest(pending, false)
	}
}

// abandonReply is called when the program cancels an operation whose answer is recorded, but unread.
func (t *Transaction) abandonReply(id uint32) {
	for _, sent := range t.SentRequests {
		sent.HasReply = sent.HasReply && sent.Operation != id
	}
}

// deriveSentRequests lists the ended requests of an imported transaction. Their endpoints are not stored.
func (s *State) deriveSentRequests(t *Transaction) {
	endpoints := s.GetConfiguration().GetEndpoints()
	if len(endpoints) > 0 && !slices.ContainsFunc(endpoints, func(declared *enginepb.EndpointDeclaration) bool { return !declared.ReadOnly }) {
		return
	}
	for _, cancelled := range t.CancelledFetches {
		t.addSentRequest(cancelled, false)
	}
	for reader := wire.NewReader(t.Record); reader.Next(); {
		choice := decodeChoice(&reader)
		// Format version 2 has also recorded a 5xx status as a failure.
		isUnprocessed := choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED && choice.Number/100 != 5
		if choice.Kind == operationFetch && !isUnprocessed {
			t.addSentRequest(&enginepb.PendingOperation{Id: choice.Operation, FetchId: choice.FetchId},
				choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK)
		}
	}
}

// ListSentRequests returns a copy of each request with effects of t that may have been processed, including the
// unresolved ones. They have their idempotency keys, and are in order of operation.
func (s *State) ListSentRequests(t *Transaction) (requests []*programpb.SentRequest) {
	addRequest := func(operation uint32, fetchID uint64, endpoint string, hasReply bool) {
		requests = append(requests, &programpb.SentRequest{
			Operation: operation, Endpoint: strings.Clone(endpoint), HasReply: hasReply,
			IdempotencyKey: signing.NewIdempotencyKey(s.getClusterID(), t.Id, operation, fetchID),
		})
	}
	for _, sent := range t.SentRequests {
		addRequest(sent.Operation, sent.FetchId, sent.Endpoint, sent.HasReply)
	}
	for _, pending := range t.Pending {
		if IsUnresolved(pending) {
			addRequest(pending.Id, GetKeyID(pending), pending.Endpoint, false)
		}
	}
	slices.SortStableFunc(requests, func(a, b *programpb.SentRequest) int { return cmp.Compare(a.Operation, b.Operation) })
	// A reply that exceeds the record's limit is both answered and abandoned.
	return slices.CompactFunc(requests, func(a, b *programpb.SentRequest) bool { return a.Operation == b.Operation })
}

// encodeSideEffects returns Outcome.side_effects for t, which has aborted or committed.
func (s *State) encodeSideEffects(t *Transaction) []byte {
	if len(t.SentRequests)+len(t.Pending) == 0 && t.FollowUp == nil {
		return nil
	}
	requests := s.ListSentRequests(t)
	if t.Phase != phaseAborting {
		requests = slices.DeleteFunc(requests, (*programpb.SentRequest).GetHasReply)
	}
	if len(requests) == 0 && t.FollowUp.GetId() == "" {
		return nil
	}
	return wire.Encode(&programpb.Abort{SentRequests: requests, FollowUpId: t.FollowUp.GetId()})
}

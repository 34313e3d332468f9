package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// Each attempt of a request with effects lies between two commands of the log: a FetchClaim, which sets
// PendingOperation.Claimed, and a FetchReply or a FetchUpdate, which ends it. So Apply knows whether an attempt may be in
// flight, and whether an earlier one may have been processed. Of a read-only request, it knows only whether an attempt
// has failed. The predicates of this file are false for an operation that is not a fetch.

// IsUnresolved reports whether pending is a request with effects that is in flight or may have been processed.
func IsUnresolved(pending *enginepb.PendingOperation) bool {
	return pending.Claimed || pending.Fetch.GetMayBeProcessed()
}

// IsFetchBlocked reports whether the answer to pending needs a retry, a new attempt with effects, a key or an operator.
func IsFetchBlocked(pending *enginepb.PendingOperation) bool {
	if state := pending.Fetch; state.GetIsReadOnly() {
		return state.HasFailed || state.Hold != nil
	}
	return IsFetch(pending) && !pending.Claimed
}

// HasAttemptInFlight reports whether a request with effects is claimed.
func (t *Transaction) HasAttemptInFlight() bool {
	return slices.ContainsFunc(t.Pending, (*enginepb.PendingOperation).GetClaimed)
}

// HasUnresolvedRequest reports whether IsUnresolved holds for a pending operation.
func (t *Transaction) HasUnresolvedRequest() bool {
	return slices.ContainsFunc(t.Pending, IsUnresolved)
}

// MayHaveEffects reports whether the service may have processed an attempt with effects that has ended.
func (t *Transaction) MayHaveEffects() bool {
	return len(t.SentRequests) > 0 || slices.ContainsFunc(t.Pending, func(pending *enginepb.PendingOperation) bool {
		return pending.Fetch.GetMayBeProcessed()
	})
}

// ListSentRequests returns every request with effects that may have been processed, including the unresolved ones.
func (t *Transaction) ListSentRequests() []*enginepb.SentRequest {
	requests := slices.Clip(t.SentRequests)
	for _, pending := range t.Pending {
		if IsUnresolved(pending) {
			requests = append(requests, newSentRequest(pending))
		}
	}
	return requests
}

func newSentRequest(pending *enginepb.PendingOperation) *enginepb.SentRequest {
	return &enginepb.SentRequest{Operation: pending.Id, FetchId: pending.FetchId, Endpoint: pending.Endpoint}
}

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

// HasUnresolvedRequest reports whether IsUnresolved holds for a pending operation.
func (t *Transaction) HasUnresolvedRequest() bool {
	return slices.ContainsFunc(t.Pending, IsUnresolved)
}

package home

import (
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// A restored group holds each request with effects whose endpoint or transaction ID is held. The request counts as possibly processed, and
// only a FetchResolution ends its hold. The release of an endpoint concerns only later requests, so no entry sends an unbounded number of them.

const (
	restoreHoldDetail = "the source cluster of a restore may have sent it; see 'reprise restore release'"
	inDoubtDetail     = "the source cluster of a restore may have sent it; see 'reprise restore resolve'"
	deferredDetail    = "its transaction is unconfirmed, being cancelled, or aborted in the source cluster of a restore; see 'reprise restore confirm'"
)

func isHeldByRestore(pending *enginepb.PendingOperation) bool {
	return pending.Fetch.GetHold().GetIsFromRestore()
}

// findRestoreHold returns nil unless a restore holds a request of t.
func (t *Transaction) findRestoreHold() *enginepb.RequestHold {
	if index := slices.IndexFunc(t.Pending, isHeldByRestore); index >= 0 {
		return t.Pending[index].Fetch.Hold
	}
	return nil
}

// checkRestoredRequest is called for a new request with effects in a restored group.
func (s *State) checkRestoredRequest(t *Transaction, pending *enginepb.PendingOperation) {
	if s.AreTimersStopped() && !s.Root.Restoration.IsExact && s.catalog.FindEndpoint(pending.Endpoint) == nil {
		s.restoration.HoldEndpoint(pending.Endpoint)
	}
	if s.holdsRequests(t, pending.Endpoint) {
		s.holdRequest(t, pending)
	} else if !s.maySend(t) {
		s.holdRequest(t, pending)
		deferRequest(pending)
	} else {
		s.avoidOrphanKey(t, pending)
	}
}

func (s *State) holdsRequests(t *Transaction, endpoint string) bool {
	return s.restoration.IsEndpointHeld(endpoint) || s.restoration.IsIDHeld(t.Id)
}

func (s *State) holdRequest(t *Transaction, pending *enginepb.PendingOperation) {
	hold := &enginepb.RequestHold{IsFromRestore: true, Detail: restoreHoldDetail, DeadlineDelay: s.GetTimerDistance(t.GetDeadline())}
	if earlier := t.findRestoreHold(); earlier != nil {
		hold.DeadlineDelay = earlier.DeadlineDelay
	}
	pending.Claimed, pending.Fetch.MayBeProcessed, pending.Fetch.Hold = false, true, hold
	s.scheduleSourceAbort(t)
}

// visitPendingFetches passes modifiable transactions to visit.
func (s *State) visitPendingFetches(visit func(*Transaction, *enginepb.PendingOperation)) {
	for _, number := range s.ListTransactionWork(0, math.MaxInt) {
		t := s.transactions.ModifyRecord(number)
		for _, pending := range t.Pending {
			if IsFetch(pending) {
				visit(t, pending)
			}
		}
		s.ReleaseRecords()
	}
}

// holdSourceRequest holds a fetch that precedes the restore and its endpoint, unless it is read-only.
func (s *State) holdSourceRequest(t *Transaction, pending *enginepb.PendingOperation) {
	if !pending.Fetch.IsReadOnly {
		s.restoration.HoldEndpoint(pending.Endpoint)
		s.holdRequest(t, pending)
	}
}

// ResendReadOnlyRequests ends the holds of a restore on requests whose endpoints have become read-only.
func (s *State) ResendReadOnlyRequests() {
	s.visitPendingFetches(func(t *Transaction, pending *enginepb.PendingOperation) {
		if state := pending.Fetch; isHeldByRestore(pending) && s.catalog.IsReadOnly(pending.Endpoint) {
			state.IsReadOnly, state.KeyHasDigest = true, state.KeyHasDigest || state.FirstSendTime == 0
			s.continueDeadline(t, pending.Fetch.Hold.DeadlineDelay)
			s.resendRequest(t, pending, false)
			s.scheduleReview(t)
		}
	})
}

// HoldSourceRequests holds the pending requests of a restored group, and records the keys of the answered ones.
func (s *State) HoldSourceRequests() {
	s.visitPendingFetches(s.holdSourceRequest)
	s.transactions.FlushRecords()
	s.transactions.ScanRecords(s.recordAnsweredKeys)
}

func (s *State) recordAnsweredKeys(t *Transaction) {
	keys, ambiguous := ListAnsweredKeys(s.catalog.GetClusterID(), t.Id, t.Record, s.restoration.HasOrphans())
	s.restoration.RecordAnsweredKeys(keys)
	s.restoration.RecordReplacedKeys(ambiguous)
}

// HoldUnrepeatableRequests follows an exact restore, which knows every request that the source may have sent. A leader repeats
// a claimed one like any lost attempt, so only those to endpoints that are not idempotent need an operator, and those
// of the transactions that the source has aborted. So do those of a pending cancellation, which would abort after the lost attempt,
// although the source may have committed with its reply.
func (s *State) HoldUnrepeatableRequests() {
	s.visitPendingFetches(func(t *Transaction, pending *enginepb.PendingOperation) {
		if pending.Claimed && (!pending.Fetch.WasIdempotent || t.Cancellation != nil && !pending.Fetch.IsReadOnly) {
			s.holdRequest(t, pending)
			pending.Fetch.Hold.Detail = inDoubtDetail
		} else if s.restoration.HasSourceAborted(t.Id) && !pending.Fetch.IsReadOnly {
			isUnsent := s.repeatsSourceAbort(t) && !IsUnresolved(pending)
			s.holdRequest(t, pending)
			if isUnsent {
				deferRequest(pending)
			}
		}
	})
}

// isInDoubt reports whether the source cluster has sent a held request before the backup, and the service would not
// recognize a repetition.
func (s *State) isInDoubt(pending *enginepb.PendingOperation) bool {
	state := pending.Fetch
	return isHeldByRestore(pending) && state.FirstSendTime != 0 && !(state.WasIdempotent && s.catalog.FindEndpoint(pending.Endpoint).GetIdempotent())
}

// endRestoreHold is called before the resolution of a request. It reports whether sending it would be an ordinary
// retry of an attempt from before the backup.
func (s *State) endRestoreHold(t *Transaction, pending *enginepb.PendingOperation, isSend bool) (isRetry bool) {
	if !isHeldByRestore(pending) {
		return false
	}
	if s.restoration.IsEndpointHeld(pending.Endpoint) {
		s.restoration.AddSourceRequest(s.GetIdempotencyKey(t, pending), pending.Body)
	}
	s.continueDeadline(t, pending.Fetch.Hold.DeadlineDelay)
	s.scheduleSourceAbort(t)
	if isSend && pending.Fetch.FirstSendTime == 0 {
		s.avoidOrphanKey(t, pending)
	}
	return pending.Fetch.FirstSendTime != 0 && !s.isInDoubt(pending)
}

// A request that is known to be unsent is deferred while its transaction may not send: it keeps its Hold without MayBeProcessed. So is one
// that the operator declares unsent during a cancellation, so that it does not leave while another request delays the abort.

func isDeferred(pending *enginepb.PendingOperation) bool {
	return isHeldByRestore(pending) && !pending.Fetch.MayBeProcessed
}

func deferRequest(pending *enginepb.PendingOperation) {
	pending.Fetch.MayBeProcessed, pending.Fetch.FirstSendTime, pending.Fetch.Hold.Detail = false, 0, deferredDetail
}

// sendHeldRequest applies RESOLUTION_ACTION_SEND.
func (s *State) sendHeldRequest(t *Transaction, pending *enginepb.PendingOperation) {
	switch isRetry := s.endRestoreHold(t, pending, true); {
	case !isHeldByRestore(pending) || s.maySend(t) && (isRetry || t.Cancellation == nil):
		s.resendRequest(t, pending, isRetry)
	case isRetry:
		pending.Fetch.Hold.AwaitsConfirmation = true
	default:
		deferRequest(pending)
	}
}

// sendDeferredRequests requires that t has no cancellation.
func (s *State) sendDeferredRequests(t *Transaction) {
	for _, pending := range t.Pending {
		if isRetry := pending.Fetch.GetHold().GetAwaitsConfirmation(); (isRetry || isDeferred(pending)) && s.maySend(t) {
			s.continueDeadline(t, pending.Fetch.Hold.DeadlineDelay)
			if !isRetry {
				s.avoidOrphanKey(t, pending)
			}
			s.resendRequest(t, pending, isRetry)
		}
	}
}

// avoidOrphanKey replaces the key of pending until the service has processed no other request under it.
func (s *State) avoidOrphanKey(t *Transaction, pending *enginepb.PendingOperation) {
	for s.restoration.HasOrphans() && s.restoration.HasOtherOrphan(s.GetIdempotencyKey(t, pending), pending.Body) {
		pending.Fetch.KeyHasDigest = true
		pending.Fetch.KeyReplacementCount++
	}
}

// suspendDeadline is called when the deadline of t has passed. It reports whether a held request or commit suspends it.
func (s *State) suspendDeadline(t *Transaction) bool {
	hold := t.findRestoreHold()
	if hold == nil && !t.awaitsConfirmation() {
		return false
	}
	// Scans need a record of each move, so the interval grows with their number.
	minDelay := int64(1+len(t.DeadlineExtensions)) * time.Second.Microseconds()
	s.moveDeadline(t, s.AddTimerDistance(max(hold.GetDeadlineDelay(), t.Ending.GetDeadlineDelay(), minDelay)))
	return true
}

// continueDeadline gives t the delay that it had left when its hold began.
func (s *State) continueDeadline(t *Transaction, delay int64) {
	if deadline := s.AddTimerDistance(delay); t.HasDeadline() && deadline > t.GetDeadline() {
		s.moveDeadline(t, deadline)
	}
}

package home

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

// A restored group holds each request with effects whose endpoint or transaction ID is held, or whose transaction's deadline
// the source has reached: a client may have replaced that transaction after its abort. The request counts as
// possibly processed, and only a FetchResolution ends its hold. The release of an endpoint concerns only later requests,
// so no entry sends an unbounded number of them.

const (
	restoreHoldDetail = "the source cluster of a restore may have sent it; see 'reprise restore release'"
	inDoubtDetail     = "the source cluster of a restore may have sent it; see 'reprise restore resolve'"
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

// getSourceExpiryTime returns when a source may have reached the deadline of t, whatever holds and operators have made of it
// since, or zero.
func (s *State) getSourceExpiryTime(t *Transaction) int64 {
	deadline := min(t.getEarliestDeadline(), cmp.Or(t.MissedDeadline, math.MaxInt64))
	if !t.HasDeadline() && deadline == t.GetDeadline() {
		return 0
	}
	return s.restoration.GetExpiryTime(t.StartTime, deadline)
}

// getEarliestExpiryTime is getSourceExpiryTime for the requests that a release sends, and also covers a repeated start. Later
// requests do not use it, because after an old backup it would hold those of every transaction that was open in the source.
func (s *State) getEarliestExpiryTime(t *Transaction) int64 {
	expiryTime, firstDeadline := s.getSourceExpiryTime(t), t.GetDeadline()
	if len(t.DeadlineExtensions) > 0 {
		firstDeadline = t.DeadlineExtensions[0].PreviousDeadline
	} else if !t.HasDeadline() {
		return expiryTime
	}
	if repeatedTime, mayBeRepeated := s.restoration.FindRepeatedStartExpiryTime(t.StartTime, firstDeadline); mayBeRepeated {
		return min(repeatedTime, cmp.Or(expiryTime, math.MaxInt64))
	}
	return expiryTime
}

// checkRestoredRequest is called for a new request with effects in a restored group.
func (s *State) checkRestoredRequest(t *Transaction, pending *enginepb.PendingOperation) {
	if s.AreTimersStopped() && !s.Root.Restoration.IsExact && s.catalog.FindEndpoint(pending.Endpoint) == nil {
		s.restoration.HoldEndpoint(pending.Endpoint)
	}
	if s.holdsRequests(t, pending.Endpoint) {
		s.holdRequest(t, pending)
	} else {
		s.avoidOrphanKey(t, pending)
	}
}

func (s *State) holdsRequests(t *Transaction, endpoint string) bool {
	return s.restoration.IsEndpointHeld(endpoint) || s.restoration.IsIDHeld(t.Id) || s.restoration.HasSourceReached(s.getSourceExpiryTime(t))
}

func (s *State) holdRequest(t *Transaction, pending *enginepb.PendingOperation) {
	hold := &enginepb.RequestHold{IsFromRestore: true, Detail: restoreHoldDetail, DeadlineDelay: s.GetTimerDistance(t.GetDeadline())}
	if earlier := t.findRestoreHold(); earlier != nil {
		hold.DeadlineDelay = earlier.DeadlineDelay
	}
	// An exact restore knows that a request without an attempt has not left.
	isUnsent := s.repeatsSourceAbort(t) && !pending.Claimed && !pending.Fetch.MayBeProcessed && !s.restoration.IsEndpointHeld(pending.Endpoint)
	pending.Claimed, pending.Fetch.MayBeProcessed, pending.Fetch.Hold = false, !isUnsent, hold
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
			s.continueDeadline(t, pending)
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
// of the transactions that the source has aborted.
func (s *State) HoldUnrepeatableRequests() {
	s.visitPendingFetches(func(t *Transaction, pending *enginepb.PendingOperation) {
		if pending.Claimed && !pending.Fetch.WasIdempotent {
			s.holdRequest(t, pending)
			pending.Fetch.Hold.Detail = inDoubtDetail
		} else if s.restoration.HasSourceAborted(t.Id) && !pending.Fetch.IsReadOnly {
			s.holdRequest(t, pending)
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
	s.continueDeadline(t, pending)
	s.scheduleSourceAbort(t)
	if isSend && pending.Fetch.FirstSendTime == 0 {
		s.avoidOrphanKey(t, pending)
	}
	return pending.Fetch.FirstSendTime != 0 && !s.isInDoubt(pending)
}

// A cancellation lets a program issue held requests, because the source may have sent them before it. One that the
// operator declares unsent is deferred: it keeps its Hold without MayBeProcessed, so that it does not leave while another
// request delays the abort.

func isDeferred(pending *enginepb.PendingOperation) bool {
	return isHeldByRestore(pending) && !pending.Fetch.MayBeProcessed
}

// sendHeldRequest applies RESOLUTION_ACTION_SEND.
func (s *State) sendHeldRequest(t *Transaction, pending *enginepb.PendingOperation) {
	if isRetry := s.endRestoreHold(t, pending, true); !isRetry && isHeldByRestore(pending) && t.Cancellation != nil {
		pending.Fetch.MayBeProcessed, pending.Fetch.FirstSendTime = false, 0
	} else {
		s.resendRequest(t, pending, isRetry)
	}
}

// sendDeferredRequests is called when the cancellation of t has ended.
func (s *State) sendDeferredRequests(t *Transaction) {
	for _, pending := range t.Pending {
		if isDeferred(pending) && !s.repeatsSourceAbort(t) {
			s.resendRequest(t, pending, false)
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

// suspendDeadline is called when the deadline of t has passed. It reports whether a held request suspends it.
func (s *State) suspendDeadline(t *Transaction) bool {
	hold := t.findRestoreHold()
	if hold == nil {
		return false
	}
	// Scans need a record of each move, so the interval grows with their number.
	minDelay := int64(1+len(t.DeadlineExtensions)) * time.Second.Microseconds()
	s.moveDeadline(t, s.AddTimerDistance(max(hold.DeadlineDelay, minDelay)))
	return true
}

// continueDeadline gives t the time that it had left when the hold of pending began.
func (s *State) continueDeadline(t *Transaction, pending *enginepb.PendingOperation) {
	if deadline := s.AddTimerDistance(pending.Fetch.Hold.DeadlineDelay); t.HasDeadline() && deadline > t.GetDeadline() {
		s.moveDeadline(t, deadline)
	}
}

// importRestoreHolds treats a restore of format version 2 to 4 as unfinished while a transaction is open that its source
// may have run. The policies of those versions have no equivalent, so the operator must release each endpoint.
func (s *State) importRestoreHolds(t *Transaction, row *exportpb.Transaction) {
	if s.Root.Restoration == nil {
		return
	}
	// Format version 5 exports only the deadline that a hold has moved. The hold began after the timers had stopped.
	if hold := t.findRestoreHold(); hold != nil && row.EarliestDeadline == 0 && len(s.Root.Restoration.HeldEndpoints) > 0 {
		if earliest := s.Root.Restoration.BackupTime + hold.DeadlineDelay; t.HasDeadline() && earliest < t.GetDeadline() {
			t.DeadlineExtensions = []*enginepb.DeadlineExtension{{PreviousDeadline: earliest, WasOverdueAfterRestore: true}}
		}
	}
	if !row.MayHaveRunInSource {
		return
	}
	s.restoration.HoldNewEndpoints(nil, s.Root.Configuration)
	for _, pending := range t.Pending {
		if IsFetch(pending) {
			s.holdSourceRequest(t, pending)
		}
	}
}

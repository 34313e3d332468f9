package home

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/restoration"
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

// IsFetch reports whether the leader has to send a request for operation.
func IsFetch(operation *enginepb.PendingOperation) bool {
	return operation.Kind == progress.OperationFetch
}

const (
	fetchSucceeded      = programpb.ChoiceStatus_CHOICE_STATUS_OK
	fetchFailed         = programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED
	fetchOutcomeUnknown = programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN
)

func (s *State) issueFetch(t *Transaction, pending *enginepb.PendingOperation, issued *progress.Operation) {
	pending.Endpoint, pending.Body = s.internEndpoint(issued.Endpoint), issued.Body
	if t.UsesFetchIds {
		pending.FetchId = issued.FetchID
	}
	pending.Fetch, pending.FetchTimeout = s.fetchStates.New(), max(0, issued.Timeout)
	pending.Fetch.DecodesReply, pending.Fetch.IsReadOnly = issued.DecodesReply, s.catalog.IsReadOnly(pending.Endpoint)
	// No restore holds a read-only request, so it must not have the key of another request of the source cluster.
	pending.Fetch.KeyHasDigest = pending.Fetch.IsReadOnly
	if s.Root.Restoration != nil && !pending.Fetch.IsReadOnly {
		s.checkRestoredRequest(t, pending)
	}
	s.reportFetch(&s.report.Fetches, t, pending)
}

// getSendTime returns a value for FetchState.FirstSendTime, in which zero has another meaning.
func (s *State) getSendTime() int64 { return max(1, s.Root.Time) }

// internEndpoint avoids an allocation while fetches go to the same endpoint.
func (s *State) internEndpoint(name []byte) string {
	if s.lastEndpoint != string(name) {
		s.lastEndpoint = string(name)
	}
	return s.lastEndpoint
}

// expireFetch is called when the timeout of a pending fetch has passed.
func (s *State) expireFetch(t *Transaction, pending *enginepb.PendingOperation) {
	choice := &programpb.Choice{Operation: pending.Id, Status: fetchFailed, Detail: "the timeout expired"}
	switch state := pending.Fetch; {
	case state.Hold != nil:
		pending.TimeoutTime = 0 // resendRequest starts the timer again.
		return
	case state.UnverifiedReply != nil:
		choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_INVALID_SIGNATURE
		choice.Number = int64(state.UnverifiedReply.HttpStatus)
		choice.Detail += " before a configured key verified the reply"
	case IsUnresolved(pending):
		choice.Status = fetchOutcomeUnknown
	case !state.IsReadOnly:
		choice.Detail += " before the service processed the request"
	}
	s.recordChoice(t, pending, choice)
}

// RecordFetchReply holds the request instead if the program would take a payment that has left for a failed one.
func (s *State) RecordFetchReply(reply *enginepb.FetchReply) {
	choice := reply.Choice
	t, pending := s.expireOrModifyPending(reply.Transaction, choice.GetOperation())
	if pending == nil {
		return
	}
	addFailures(pending.Fetch, reply.Failures)
	switch {
	case IsUnusableReply(choice) && s.HoldsUnusableReply(t, pending):
		pending.Claimed, pending.Fetch.MayBeProcessed = false, true
		pending.Fetch.Hold = &enginepb.RequestHold{HttpStatus: uint32(choice.Number), Detail: choice.Detail}
		s.scheduleReview(t)
	default:
		if choice.Status == fetchOutcomeUnknown && pending.Fetch.IsReadOnly {
			choice.Status = fetchFailed
		}
		s.recordFetchChoice(t, pending, choice)
	}
}

func (s *State) recordFetchChoice(t *Transaction, pending *enginepb.PendingOperation, choice *programpb.Choice) {
	s.setBodyRules(t, pending, choice)
	s.recordChoice(t, pending, choice)
}

func (s *State) setBodyRules(t *Transaction, pending *enginepb.PendingOperation, choice *programpb.Choice) {
	manifest := s.catalog.GetDeployment(t.Deployment).GetManifest()
	SetBodyRules(choice, manifest.GetChecksUsedMembers(), pending.Fetch.DecodesReply)
}

// SetBodyRules notes in the new choice of a fetch how a deployment decodes the body, so that a later deployment replays
// it in the same way. checksUsedMembers is from its manifest, and decodesReply from the fetch.
func SetBodyRules(choice *programpb.Choice, checksUsedMembers bool, decodesReply *bool) {
	choice.IsUnchecked = choice.Status == fetchSucceeded && decodesReply != nil && !*decodesReply
	choice.StrictBody = choice.Status == fetchSucceeded
	choice.RefusesNullNumbers = choice.StrictBody && bytes.Contains(choice.Value, []byte("null"))
	choice.ChecksUsedMembers = checksUsedMembers && choice.StrictBody &&
		(choice.RefusesNullNumbers || choice.Number == httpstatus.Accepted || bytes.HasPrefix(choice.Value, []byte(payload.InexactReplyPrefix)))
}

func (s *State) applyFetchMismatch(decision *enginepb.Decision) {
	t, pending := s.expireOrModifyPending(decision.Transaction, decision.GetFetchOperation())
	if pending != nil {
		s.abortTransaction(t, abortcode.ReplayMismatch, decision.Mismatch)
	}
}

// ClaimFetch permits one attempt. It first adopts a change of the endpoint's read_only since the fetch was issued.
func (s *State) ClaimFetch(claim *enginepb.FetchClaim) {
	t, pending := s.expireOrModifyPending(claim.Transaction, claim.Operation)
	if pending == nil || pending.Claimed || pending.Fetch.Hold != nil || !s.permitsClaim(t, pending) {
		return
	}
	if s.GetMove() != nil && s.IsMoving(keyspace.GetTransactionShard(t.Id)) {
		return // The move would have to wait for the attempt.
	}
	state, isReadOnly := pending.Fetch, s.catalog.IsReadOnly(pending.Endpoint)
	state.MayBeProcessed = state.MayBeProcessed || state.IsReadOnly && !isReadOnly
	state.IsReadOnly = isReadOnly && !state.MayBeProcessed
	if !state.IsReadOnly {
		pending.Claimed, state.Claimant = true, claim.Claimant
		state.ClaimCount++
		if state.KeyHasDigest {
			state.KeyReplacementCount = max(1, state.KeyReplacementCount) // The key is unchanged, but ListAnsweredKeys needs it now.
		}
		state.WasIdempotent = s.catalog.FindEndpoint(pending.Endpoint).GetIdempotent()
		state.FirstSendTime = cmp.Or(state.FirstSendTime, s.getSendTime())
	}
	s.reportFetch(&s.report.Claimed, t, pending)
}

// ApplyFetchUpdate ends an attempt that has no usable answer.
func (s *State) ApplyFetchUpdate(update *enginepb.FetchUpdate) {
	t, pending := s.expireOrModifyPending(update.Transaction, update.Operation)
	if pending == nil {
		return
	}
	state := pending.Fetch
	addFailures(state, update.Failures)
	state.UnverifiedReply = cmp.Or(update.UnverifiedReply, state.UnverifiedReply)
	state.RetryTime = cmp.Or(update.RetryTime, state.RetryTime)
	state.MayBeProcessed = state.MayBeProcessed || update.MayBeProcessed && !state.IsReadOnly
	pending.Claimed, state.HasFailed = false, state.IsReadOnly
	if !state.MayBeProcessed {
		state.FirstSendTime = 0
	}
	s.scheduleReview(t)
}

// GetKeyID returns the number from which the idempotency key of a pending fetch derives.
func GetKeyID(pending *enginepb.PendingOperation) uint64 {
	return deriveKeyID(pending.Id, pending.FetchId, pending.Digest, pending.Fetch.GetKeyHasDigest(), pending.Fetch.GetKeyReplacementCount())
}

// deriveKeyID must never change, because services and audits store its results.
func deriveKeyID(operation uint32, fetchID, digest uint64, keyHasDigest bool, replacementCount uint32) uint64 {
	if !keyHasDigest {
		return fetchID
	}
	return max(1, cmp.Or(fetchID, uint64(operation))+digest+uint64(max(1, replacementCount)-1))
}

// GetIdempotencyKey returns the key under which pending, a fetch of t, is sent.
func (s *State) GetIdempotencyKey(t *Transaction, pending *enginepb.PendingOperation) string {
	return signing.NewIdempotencyKey(s.catalog.GetClusterID(), t.Id, pending.Id, GetKeyID(pending))
}

// GetChoiceKey returns the idempotency key of the fetch that choice answers.
func GetChoiceKey(clusterID, transactionID string, choice *programpb.Choice) string {
	keyID := deriveKeyID(choice.Operation, choice.FetchId, choice.Digest, choice.KeyHasDigest, choice.KeyReplacementCount)
	return signing.NewIdempotencyKey(clusterID, transactionID, choice.Operation, keyID)
}

// ListAnsweredKeys returns the idempotency keys of the requests in an encoded record that a service may have processed.
// It omits those of read-only requests. If wasRestored is set, it returns them as ambiguous.
func ListAnsweredKeys(clusterID, transactionID string, record []byte, wasRestored bool) (keys []string, ambiguous []restoration.AmbiguousKey) {
	for reader := wire.NewReader(record); reader.Next(); {
		choice := progress.DecodeChoice(&reader)
		switch {
		// A retry after a failure without a status has the same key.
		case choice.Kind != progress.OperationFetch || choice.Status == fetchFailed && choice.Number == 0:
		case !choice.KeyHasDigest || choice.KeyReplacementCount != 0:
			keys = append(keys, GetChoiceKey(clusterID, transactionID, choice))
		case wasRestored:
			firstKey := signing.NewIdempotencyKey(clusterID, transactionID, choice.Operation, choice.FetchId)
			ambiguous = append(ambiguous, restoration.NewAmbiguousKey(GetChoiceKey(clusterID, transactionID, choice), firstKey))
		}
	}
	return keys, ambiguous
}

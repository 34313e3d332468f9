package engine

import (
	"bytes"
	"cmp"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

const (
	fetchSucceeded      = programpb.ChoiceStatus_CHOICE_STATUS_OK
	fetchFailed         = programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED
	fetchOutcomeUnknown = programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN
)

func (s *State) issueFetch(t *Transaction, pending *enginepb.PendingOperation, issued *operation) {
	pending.Endpoint, pending.Body = s.internEndpoint(issued.endpoint), issued.body
	if t.UsesFetchIds {
		pending.FetchId = issued.fetchID
	}
	pending.Fetch, pending.FetchTimeout = s.fetchStates.New(), max(0, issued.timeout)
	pending.Fetch.DecodesReply, pending.Fetch.IsReadOnly = issued.decodesReply, s.isReadOnly(pending.Endpoint)
	// No restore holds a read-only request, so it must not have the key of another request of the source cluster.
	pending.Fetch.KeyHasDigest = pending.Fetch.IsReadOnly
	if s.root.Restoration != nil && !pending.Fetch.IsReadOnly {
		s.checkRestoredRequest(t, pending)
	}
	s.reportFetch(&s.result.Fetches, t, pending)
}

// getSendTime returns a value for FetchState.FirstSendTime, in which zero has another meaning.
func (s *State) getSendTime() int64 { return max(1, s.root.Time) }

func (s *State) isReadOnly(endpoint string) bool { return s.findEndpoint(endpoint).GetReadOnly() }

// findEndpoint returns nil unless the configuration declares name.
func (s *State) findEndpoint(name string) *enginepb.EndpointDeclaration {
	for _, declared := range s.GetConfiguration().GetEndpoints() {
		if declared.Name == name {
			return declared
		}
	}
	return nil
}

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

// recordFetchReply holds the request instead if the program would take a payment that has left for a failed one.
func (s *State) recordFetchReply(reply *enginepb.FetchReply) {
	choice := reply.Choice
	t, pending := s.expireOrModifyPending(reply.Transaction, choice.GetOperation())
	switch {
	case pending == nil:
	case IsUnusableReply(choice) && t.HoldsUnusableReply(pending):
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
	SetBodyRules(choice, s.GetDeployment(t.Deployment).GetManifest().GetProtocolVersion())
	s.recordChoice(t, pending, choice)
}

// SetBodyRules notes in the new choice of a fetch how a deployment with protocolVersion decodes the body, so that a
// later deployment replays it in the same way.
func SetBodyRules(choice *programpb.Choice, protocolVersion uint32) {
	choice.StrictBody = choice.Status == fetchSucceeded && protocolVersion > 1
	choice.RefusesNullNumbers = choice.StrictBody && bytes.Contains(choice.Value, []byte("null"))
}

func (s *State) applyFetchMismatch(decision *enginepb.Decision) {
	t, pending := s.expireOrModifyPending(decision.Transaction, decision.GetFetchOperation())
	if pending != nil {
		s.abortTransaction(t, abortcode.ReplayMismatch, decision.Mismatch)
	}
}

// claimFetch permits one attempt. It first adopts a change of the endpoint's read_only since the fetch was issued.
func (s *State) claimFetch(claim *enginepb.FetchClaim) {
	t, pending := s.expireOrModifyPending(claim.Transaction, claim.Operation)
	if pending == nil || pending.Claimed || pending.Fetch.Hold != nil || !t.permitsClaim(pending) {
		return
	}
	state, isReadOnly := pending.Fetch, s.isReadOnly(pending.Endpoint)
	state.MayBeProcessed = state.MayBeProcessed || state.IsReadOnly && !isReadOnly
	state.IsReadOnly = isReadOnly && !state.MayBeProcessed
	if !state.IsReadOnly {
		pending.Claimed, state.Claimant = true, claim.Claimant
		state.ClaimCount++
		state.WasIdempotent = s.findEndpoint(pending.Endpoint).GetIdempotent()
		state.FirstSendTime = cmp.Or(state.FirstSendTime, s.getSendTime())
	}
	s.reportFetch(&s.result.Claimed, t, pending)
}

func (s *State) applyFetchUpdate(update *enginepb.FetchUpdate) {
	t, pending := s.expireOrModifyPending(update.Transaction, update.Operation)
	if pending == nil {
		return
	}
	state := pending.Fetch
	state.UnverifiedReply = cmp.Or(update.UnverifiedReply, state.UnverifiedReply)
	state.RetryTime = cmp.Or(update.RetryTime, state.RetryTime)
	state.MayBeProcessed = state.MayBeProcessed || update.MayBeProcessed && !state.IsReadOnly
	pending.Claimed, state.HasFailed = false, state.IsReadOnly
	if !state.MayBeProcessed {
		state.FirstSendTime = 0
	}
	s.scheduleReview(t)
}

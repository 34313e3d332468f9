package engine

import (
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
)

func (s *State) issueFetch(t *Transaction, pending *enginepb.PendingOperation, issued *operation) {
	pending.Endpoint, pending.Body = s.internEndpoint(issued.endpoint), issued.body
	s.result.Fetches = append(s.result.Fetches, Fetch{t, pending})
}

// expireFetch is called once, when the timeout of a pending fetch has passed.
func (s *State) expireFetch(t *Transaction, pending *enginepb.PendingOperation) {
	s.recordTimeout(t, pending, "")
}

// internEndpoint spares an allocation while fetches go to the same endpoint.
func (s *State) internEndpoint(name []byte) string {
	if s.lastEndpoint != string(name) {
		s.lastEndpoint = string(name)
	}
	return s.lastEndpoint
}

func (s *State) recordFetchReply(reply *enginepb.FetchReply) {
	s.handleAnswer(noGroup, reply.Transaction, reply.Choice)
}

func (s *State) claimFetch(claim *enginepb.FetchClaim) {
	t := s.modifyUndecided(claim.Transaction)
	if t == nil {
		return
	}
	if pending := t.FindPending(claim.Operation); pending != nil && !pending.Claimed {
		pending.Claimed = true
		s.result.Claimed = append(s.result.Claimed, Fetch{t, pending})
	}
}

// applyFetchClaim answers the request instead of granting the claim if the source cluster of a restore may have
// sent it after the backup.
func (s *State) applyFetchClaim(claim *enginepb.FetchClaim) {
	restoration := s.root.Restoration
	if restoration == nil || restoration.RepeatsRequests || (!restoration.HoldsTimers && claim.Transaction > restoration.LastSequence) {
		s.claimFetch(claim)
		return
	}
	s.handleAnswer(noGroup, claim.Transaction, &programpb.Choice{
		Operation: claim.Operation, Status: programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN,
		Detail: "the cluster was restored from a backup, and the request may have been sent after that backup",
	})
}

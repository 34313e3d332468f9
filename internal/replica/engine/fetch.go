package engine

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// maxStartDelay allows for the time between the commit of a parent and the start of its child.
const maxStartDelay = time.Hour

func (s *State) issueFetch(t *Transaction, pending *enginepb.PendingOperation, issued *operation) {
	pending.Endpoint, pending.Body = s.internEndpoint(issued.endpoint), issued.body
	if t.UsesFetchIds {
		pending.FetchId = issued.fetchID
	}
	pending.FetchTimeout = max(0, issued.timeout)
	if s.GetConfiguration() != nil {
		pending.Fetch = s.fetchStates.New()
	}
	s.markUncertainKey(t, pending, issued)
	if pending.Fetch != nil {
		pending.Fetch.DecodesReply = issued.decodesReply
		pending.Fetch.IsReadOnly = s.isReadOnly(pending.Endpoint)
		if s.isIdempotent(pending.Endpoint) && !s.IsRequestHeld(t, pending) {
			pending.Fetch.FirstSendTime = s.getSendTime() // The first attempt then needs no claim.
		}
	}
	s.reportFetch(&s.result.Fetches, t, pending)
}

// getSendTime returns a value for FetchState.FirstSendTime, in which zero has another meaning.
func (s *State) getSendTime() int64 { return max(1, s.root.Time) }

func (s *State) isIdempotent(endpoint string) bool {
	return slices.ContainsFunc(s.GetConfiguration().GetEndpoints(), func(declared *enginepb.EndpointDeclaration) bool {
		return declared.Name == endpoint && declared.Idempotent
	})
}

func (s *State) isReadOnly(endpoint string) bool {
	return slices.ContainsFunc(s.GetConfiguration().GetEndpoints(), func(declared *enginepb.EndpointDeclaration) bool {
		return declared.Name == endpoint && declared.ReadOnly
	})
}

// expireFetch is called when the timeout of a pending fetch has passed.
func (s *State) expireFetch(t *Transaction, pending *enginepb.PendingOperation) {
	if s.isTimerHeld(t, pending) {
		t.stopFetchTimer(pending)
		return
	}
	choice := &programpb.Choice{Operation: pending.Id}
	switch state := pending.Fetch; {
	case state.GetUnverifiedReply() != nil:
		choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_INVALID_SIGNATURE
		choice.Number = int64(state.UnverifiedReply.HttpStatus)
		choice.Detail = "the timeout expired before a configured key verified the reply"
	case state == nil || state.FirstSendTime != 0 || s.mustNotRepeatFetches(t.Number) || s.checksKeys(t):
		choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN
		choice.Detail = "the timeout expired"
	default:
		choice.Status = programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED
		choice.Detail = "the timeout expired before the service processed the request"
	}
	s.recordChoice(t, pending, choice)
}

// internEndpoint avoids an allocation while fetches go to the same endpoint.
func (s *State) internEndpoint(name []byte) string {
	if s.lastEndpoint != string(name) {
		s.lastEndpoint = string(name)
	}
	return s.lastEndpoint
}

func (s *State) recordFetchReply(reply *enginepb.FetchReply) {
	if t := s.expireOrModifyTransaction(reply.Transaction); t != nil {
		s.setBodyRule(t, reply.Choice)
		s.recordAnswer(noGroup, t, reply.Choice)
	}
}

// setBodyRule records in the choice of a fetch how the deployment of t decodes the body, so that a later deployment
// replays it in the same way.
func (s *State) setBodyRule(t *Transaction, choice *programpb.Choice) {
	choice.StrictBody = choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK &&
		s.GetDeployment(t.Deployment).GetManifest().GetProtocolVersion() > 1
}

func (s *State) applyFetchMismatch(decision *enginepb.Decision) {
	t, pending := s.expireOrModifyPending(decision.Transaction, decision.GetFetchOperation())
	if pending != nil {
		s.abortTransaction(t, abortcode.ReplayMismatch, decision.Mismatch)
	}
}

// claimFetch permits attempts. The claim is exclusive to its proposer unless the endpoint is idempotent.
func (s *State) claimFetch(claim *enginepb.FetchClaim) {
	t, pending := s.expireOrModifyPending(claim.Transaction, claim.Operation)
	if pending == nil || pending.Claimed || !t.permitsClaim(pending) {
		return
	}
	if s.IsRequestHeld(t, pending) {
		s.releaseHeldRequest(t, pending)
	}
	pending.Claimed = !s.isIdempotent(pending.Endpoint)
	if state := pending.Fetch; state != nil {
		state.FirstSendTime = cmp.Or(state.FirstSendTime, s.getSendTime())
	}
	s.reportFetch(&s.result.Claimed, t, pending)
}

// applyFetchClaim answers the request instead of granting an exclusive claim if the source cluster of a restore may
// have sent it after the backup.
func (s *State) applyFetchClaim(claim *enginepb.FetchClaim) {
	if s.mustNotRepeatFetches(claim.Transaction) {
		t, pending := s.expireOrModifyPending(claim.Transaction, claim.Operation)
		if pending != nil && !s.isIdempotent(pending.Endpoint) {
			s.recordAnswer(noGroup, t, &programpb.Choice{
				Operation: claim.Operation, Status: programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN,
				Detail: "the cluster was restored from a backup, and the request may have been sent after that backup",
			})
			return
		}
	}
	s.claimFetch(claim)
}

// mayHaveRunInSourceCluster reports whether the source cluster of a restore may have sent the requests of the
// transaction with the given number after the backup.
func (s *State) mayHaveRunInSourceCluster(number uint64) bool {
	if s.root.Restoration == nil {
		return false
	}
	if s.precedesResumption(number) {
		return true
	}
	t := s.FindTransaction(number)
	return t != nil && t.MayHaveRunInSource
}

// mayHaveCommittedInSource reports whether the source cluster of a restore may have run the transactions that t starts.
func (s *State) mayHaveCommittedInSource(t *Transaction) bool {
	restoration := s.root.Restoration
	return s.mayHaveRunInSourceCluster(t.Number) &&
		(restoration.HoldsTimers || s.root.Time < restoration.InheritanceEndTime)
}

func (s *State) mustNotRepeatFetches(number uint64) bool {
	return s.findForbiddingRestoration(number) != nil
}

// findForbiddingRestoration returns the first restore whose source cluster may have sent the requests of the
// transaction with the given number, and whose operator has not permitted repetitions. It returns nil if there is none.
func (s *State) findForbiddingRestoration(number uint64) *enginepb.Restoration {
	if !s.mayHaveRunInSourceCluster(number) {
		return nil
	}
	latest := s.root.Restoration
	for _, earlier := range latest.Predecessors {
		// A restore that never ran its timers has passed its backup time, and the decision, to the next one.
		if earlier.HoldsTimers || earlier.RepeatsRequests {
			continue
		}
		if number <= earlier.LastSequence {
			return earlier
		}
		t := s.FindTransaction(number)
		if t != nil && t.MayHaveRunInSource && t.StartTime < earlier.InheritanceEndTime+maxStartDelay.Microseconds() {
			return earlier
		}
	}
	if latest.RepeatsRequests {
		return nil
	}
	return latest
}

// GetSourceSendTime is FetchState.FirstSendTime for the attempts that the source cluster of a restore may have made
// for the transaction with the given number. If the operator permits repetitions, it is the present time, so that no
// key retention has passed since.
func (s *State) GetSourceSendTime(number uint64) int64 {
	switch restoration := s.findForbiddingRestoration(number); {
	case restoration != nil:
		return restoration.BackupTime
	case s.mayHaveRunInSourceCluster(number):
		return s.getSendTime()
	}
	return 0
}

func (s *State) applyFetchUpdate(update *enginepb.FetchUpdate) {
	t, pending := s.expireOrModifyPending(update.Transaction, update.Operation)
	if pending == nil {
		return
	}
	if pending.Fetch == nil {
		pending.Fetch = &enginepb.FetchState{FirstSendTime: s.getSendTime(), PrecedesRelease: s.checksKeys(t)}
	}
	s.scheduleReview(t)
	state := pending.Fetch
	state.UnverifiedReply = cmp.Or(update.UnverifiedReply, state.UnverifiedReply)
	state.RetryTime = cmp.Or(update.RetryTime, state.RetryTime)
	if !update.ReleasesClaim {
		return
	}
	if state.UnverifiedReply != nil {
		panic(fmt.Sprintf("engine: fetch %d of transaction %d is released although it has a reply with status %d",
			update.Operation, update.Transaction, state.UnverifiedReply.HttpStatus))
	}
	pending.Claimed, state.FirstSendTime = false, 0
}

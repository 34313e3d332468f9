package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// A request with an uncertain key is held until the operator permits sending it and the leader has claimed it. Its
// timeout counts from that claim, because a timeout during the hold would abort the transaction or change its next key.

const (
	policySend    = enginepb.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_SEND
	policyUnknown = enginepb.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_UNKNOWN
	policyHold    = enginepb.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_HOLD
)

func findEndpointPolicy(restoration *enginepb.Restoration, endpoint string) *enginepb.EndpointPolicy {
	for _, decision := range restoration.GetEndpointPolicies() {
		if decision.Endpoint == endpoint {
			return decision
		}
	}
	return nil
}

// GetRequestPolicy returns the operator's decision about the held requests to endpoint.
func GetRequestPolicy(restoration *enginepb.Restoration, endpoint string) enginepb.UncertainKeyPolicy {
	return cmp.Or(findEndpointPolicy(restoration, endpoint).GetPolicy(), restoration.GetUncertainKeyPolicy())
}

func (s *State) applyKeyDecisions(resumption *enginepb.Resumption, now int64) {
	restoration := s.root.Restoration
	if resumption.UncertainKeyPolicy != 0 {
		restoration.UncertainKeyPolicy, restoration.DecisionTime = resumption.UncertainKeyPolicy, now
	}
	if cmp.Or(restoration.UncertainKeyPolicy, policyHold) == policyHold {
		restoration.HasHeldUncertainKeys = true
	}
	for _, decision := range resumption.EndpointPolicies {
		if previous := findEndpointPolicy(restoration, decision.Endpoint); previous != nil {
			previous.Policy = decision.Policy
		} else {
			restoration.EndpointPolicies = append(restoration.EndpointPolicies,
				&enginepb.EndpointPolicy{Endpoint: strings.Clone(decision.Endpoint), Policy: decision.Policy})
		}
	}
	if resumption.RepeatsUpgrade {
		// ChildrenPredateFetchIds remains, because the operator cannot order the starts by programs.
		restoration.PredatesFetchIds = false
	}
}

// getRestoreNumber counts the restores from which a restored group descends.
func (s *State) getRestoreNumber() uint32 { return uint32(len(s.root.Restoration.Predecessors)) + 1 }

// IsRequestHeld reports whether a pending fetch of t needs the policy to send and a claim, if its endpoint is idempotent.
func (s *State) IsRequestHeld(t *Transaction, pending *enginepb.PendingOperation) bool {
	return s.hasUncertainKey(t, pending) && pending.PermittingRestore != s.getRestoreNumber()
}

// isTimerHeld reports whether pending is a fetch whose timeout does not count.
func (s *State) isTimerHeld(t *Transaction, pending *enginepb.PendingOperation) bool {
	return s.IsRequestHeld(t, pending) && s.isIdempotent(pending.Endpoint) && pending.Fetch.GetUnverifiedReply() == nil
}

func isTimerStopped(pending *enginepb.PendingOperation) bool {
	return pending.FetchTimeout != 0 && pending.TimeoutTime == 0
}

// stopFetchTimer follows the deletion of the timer of pending.
func (t *Transaction) stopFetchTimer(pending *enginepb.PendingOperation) {
	// A fetch from format version 3 lacks FetchTimeout, and gets an upper bound.
	pending.FetchTimeout = cmp.Or(pending.FetchTimeout, max(1, pending.TimeoutTime-t.StartTime))
	pending.TimeoutTime = 0
}

// releaseHeldRequest ends the hold of pending, and starts its timeout.
func (s *State) releaseHeldRequest(t *Transaction, pending *enginepb.PendingOperation) {
	if pending.TimeoutTime != 0 && s.isTimerHeld(t, pending) {
		s.deleteTimer(t.newOperationTimer(pending))
		t.stopFetchTimer(pending)
	}
	pending.PermittingRestore = s.getRestoreNumber()
	if isTimerStopped(pending) {
		s.startTimeout(t, pending, &operation{timeout: pending.FetchTimeout})
		s.extendDefaultDeadline(t, getTimeout(pending))
	}
}

// markRestoredFetches sets PrecedesRelease for the fetches of a transaction in a backup.
func (t *Transaction) markRestoredFetches() {
	for _, pending := range t.Pending {
		if pending.Fetch != nil {
			pending.Fetch.PrecedesRelease = true
		}
	}
}

// hasDelayedRequest reports whether t waits for a request that is or was held. Requests that are issued after the
// operator's decision do not count, because a program that polls always has one. See mayBeDelayedByHold for suspended ones.
func (s *State) hasDelayedRequest(t *Transaction) bool {
	return slices.ContainsFunc(t.Pending, func(pending *enginepb.PendingOperation) bool {
		// A fetch that was issued without a configuration has no FetchState.
		precedesRelease := IsFetch(pending) && (pending.Fetch == nil || pending.Fetch.PrecedesRelease)
		return precedesRelease && s.hasUncertainKey(t, pending) && s.isIdempotent(pending.Endpoint)
	})
}

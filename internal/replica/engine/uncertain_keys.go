package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// An idempotency key is uncertain if the source cluster of a restore may have sent the same request under another key.
// Apply marks such fetches, and held_requests.go applies the operator's decisions to them.

// checksKeys is false below format version 4, because a restore that sets ChecksKeys also raises the version.
func (s *State) checksKeys(t *Transaction) bool {
	return s.root.Restoration.GetChecksKeys() && (s.precedesResumption(t.Number) || t.MayHaveRunInSource)
}

// beginKeyChecks completes a new Restoration. hadVersion4 describes the backup.
func (s *State) beginKeyChecks(hadVersion4 bool) {
	restoration := s.root.Restoration
	restoration.ChecksKeys, restoration.PredatesFetchIds, restoration.ChildrenPredateFetchIds = true, !hadVersion4, !hadVersion4
	// The next answer makes the keys of such a transaction uncertain, so the operator must decide before its timers run.
	s.transactions.scanRecords(func(t *Transaction) {
		restoration.HasUncertainKeys = restoration.HasUncertainKeys || t.OperationCount > 0 && !t.UsesFetchIds
	})
	if !hadVersion4 || len(restoration.Predecessors) == 0 {
		return
	}
	previous := restoration.Predecessors[len(restoration.Predecessors)-1]
	restoration.PredatesFetchIds = previous.PredatesFetchIds
	restoration.ChildrenPredateFetchIds = previous.ChildrenPredateFetchIds &&
		(previous.PredatesFetchIds || previous.HoldsTimers || s.root.Time < previous.InheritanceEndTime)
	restoration.HasUncertainKeys = restoration.HasUncertainKeys || previous.HasUncertainKeys && previous.HoldsTimers
	for _, decision := range previous.EndpointPolicies {
		if decision.Policy != policySend {
			restoration.EndpointPolicies = append(restoration.EndpointPolicies,
				&enginepb.EndpointPolicy{Endpoint: decision.Endpoint, Policy: policyHold})
		}
	}
}

// hasUncertainKey reports whether the key of a pending fetch of t is uncertain, or the operator treats it so.
func (s *State) hasUncertainKey(t *Transaction, pending *enginepb.PendingOperation) bool {
	return s.checksKeys(t) && (pending.HasUncertainKey || findEndpointPolicy(s.root.Restoration, pending.Endpoint) != nil)
}

// markFurtherKeys makes the keys of all further fetches of t uncertain.
func (s *State) markFurtherKeys(t *Transaction) {
	t.HasUncertainKeys, s.root.Restoration.HasUncertainKeys = true, true
}

// markChangedProgram is markFurtherKeys for a release at releaseTime. One that follows the end of the restore withdraws an
// earlier decision for unknown outcomes, which would otherwise let that release abort t.
func (s *State) markChangedProgram(t *Transaction, releaseTime int64) {
	restoration := s.root.Restoration
	if !t.HasUncertainKeys && !restoration.HoldsTimers && restoration.UncertainKeyPolicy == policyUnknown &&
		releaseTime > max(restoration.DecisionTime, restoration.ResumptionTime) {
		restoration.UncertainKeyPolicy = policyHold
	}
	s.markFurtherKeys(t)
}

// chooseKeyDerivation is called for the first step of t. The source cluster of a restore may have run that step under
// another format version or deployment. PredatesFetchIds does not expire, because a client can repeat a start at any time.
func (s *State) chooseKeyDerivation(t *Transaction, step *decodedStep) {
	restoration := s.root.Restoration
	t.UsesFetchIds = step.hasFetchIDs && !restoration.GetPredatesFetchIds()
	if !s.checksKeys(t) {
		return
	}
	if t.MayHaveRunInSource && restoration.ChildrenPredateFetchIds {
		t.UsesFetchIds = false
	}
	if !t.UsesFetchIds {
		s.markFurtherKeys(t)
	} else if activationTime := s.GetDeployment(t.Deployment).GetActivationTime(); activationTime > restoration.BackupTime {
		s.markChangedProgram(t, activationTime)
	}
}

// observeRestoredMigration is called after t has migrated. The source cluster of a restore may have run another program
// from here on.
func (s *State) observeRestoredMigration(t *Transaction) {
	if s.checksKeys(t) && s.mayLagBehindSource(t) {
		s.markChangedProgram(t, s.root.Time)
	}
}

// mayLagBehindSource reports whether the source cluster of a restore may have run t beyond its present record. Once the
// timers run, the clients have repeated their messages, and the timers of the backup fire no later than in the source.
func (s *State) mayLagBehindSource(t *Transaction) bool {
	restoration := s.root.Restoration
	if restoration.HoldsTimers {
		return true
	}
	hasNewTimers := t.FirstRestoredChoice != 0 || t.StartTime > restoration.BackupTime
	return s.root.Time < restoration.InheritanceEndTime &&
		(t.Runnable || slices.ContainsFunc(t.Pending, func(pending *enginepb.PendingOperation) bool {
			return pending.Kind != operationSelect || pending.TimeoutTime != 0 && hasNewTimers
		}))
}

// observeRestoredChoice is called before an answer is appended to the record of t.
func (s *State) observeRestoredChoice(t *Transaction) {
	if !s.checksKeys(t) {
		return
	}
	if t.FirstRestoredChoice == 0 {
		t.FirstRestoredChoice = 1
		for reader := wire.NewReader(t.Record); reader.Next(); {
			t.FirstRestoredChoice++
		}
	}
	// Without fetch IDs a key derives from the operation's number, and the SDK does not state on what that depends.
	if !t.UsesFetchIds {
		s.markFurtherKeys(t)
	}
}

// markUncertainKey is called for a new fetch.
func (s *State) markUncertainKey(t *Transaction, pending *enginepb.PendingOperation, issued *operation) {
	if !s.checksKeys(t) {
		return
	}
	restoration := s.root.Restoration
	dependsOnRestoredChoice := t.FirstRestoredChoice != 0 && issued.fetchIDChoiceCount >= t.FirstRestoredChoice
	pending.HasUncertainKey = t.HasUncertainKeys || t.UsesFetchIds && dependsOnRestoredChoice
	restoration.HasUncertainKeys = restoration.HasUncertainKeys || pending.HasUncertainKey && s.isIdempotent(pending.Endpoint)
	if policy := GetRequestPolicy(restoration, pending.Endpoint); policy == policySend {
		pending.PermittingRestore = s.getRestoreNumber()
	} else if policy != policyUnknown && pending.Fetch != nil {
		pending.Fetch.PrecedesRelease = true
	}
}

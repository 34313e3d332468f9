package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// An idempotency key is uncertain if the source cluster of a restore may have sent the same request under another key.
// Apply marks such fetches, and the leader treats them by Restoration.UncertainKeyPolicy.

// checksKeys is false below format version 4, because a restore that sets ChecksKeys also raises the version.
func (s *State) checksKeys(t *Transaction) bool {
	return s.root.Restoration.GetChecksKeys() && (s.precedesResumption(t.Number) || t.MayHaveRunInSource)
}

// HasUncertainKey reports whether the key of a pending fetch of t is uncertain.
func (s *State) HasUncertainKey(t *Transaction, pending *enginepb.PendingOperation) bool {
	// Without a fetch ID, every retry has another key.
	return s.checksKeys(t) && (pending.HasUncertainKey || pending.FetchId == 0 && pending.TimeoutTime != 0)
}

// chooseKeyDerivation is called for the first step of t. The source cluster of a restore may have run that step under
// another format version or deployment.
func (s *State) chooseKeyDerivation(t *Transaction, step *decodedStep) {
	t.UsesFetchIds = step.hasFetchIDs
	if !s.checksKeys(t) {
		return
	}
	isNewRelease := s.GetDeployment(t.Deployment).GetActivationTime() > s.root.Restoration.BackupTime
	t.UsesFetchIds = step.hasFetchIDs && (isNewRelease || !s.root.Restoration.PredatesFetchIds)
	t.HasUncertainKeys = t.HasUncertainKeys || isNewRelease || !t.UsesFetchIds
}

// startsWithoutFetchIDs reports whether chooseKeyDerivation can still ignore the fetch IDs of a step.
func (s *State) startsWithoutFetchIDs() bool {
	restoration := s.root.Restoration
	return !s.HasVersion4() || restoration.GetPredatesFetchIds() &&
		(restoration.HoldsTimers || s.root.Time < restoration.InheritanceEndTime+maxStartDelay.Microseconds())
}

// observeRestoredChoice is called before the answer to pending is recorded.
func (s *State) observeRestoredChoice(t *Transaction, pending *enginepb.PendingOperation) {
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
	isOverdueWait := pending.Kind == operationSelect && len(pending.Groups) > 0 &&
		pending.TimeoutTime != 0 && pending.TimeoutTime <= s.root.Time
	if !t.UsesFetchIds && (isOverdueWait || len(t.Pending) > 1 || pending.Kind == operationFetch) {
		t.HasUncertainKeys = true
	}
}

// observeRestoredTimeout is called for an operation with a timeout, which the source cluster of a restore may have
// issued as early as the backup.
func (s *State) observeRestoredTimeout(t *Transaction, issued *operation) {
	if t.UsesFetchIds || len(issued.cases) == 0 || !s.checksKeys(t) {
		return
	}
	first := s.root.Restoration
	if len(first.Predecessors) > 0 {
		first = first.Predecessors[0]
	}
	t.HasUncertainKeys = t.HasUncertainKeys || issued.timeout <= s.root.Time-first.BackupTime
}

func (t *Transaction) markUncertainKey(pending *enginepb.PendingOperation, issued *operation) {
	dependsOnRestoredChoice := t.FirstRestoredChoice != 0 && issued.fetchIDChoiceCount >= t.FirstRestoredChoice
	pending.HasUncertainKey = t.HasUncertainKeys || t.UsesFetchIds && (dependsOnRestoredChoice || issued.fetchIDDependsOnTimeout)
}

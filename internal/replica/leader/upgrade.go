package leader

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// UpgradeResult is the answer of ProposeUpgrade.
type UpgradeResult struct {
	// IsApplied is false if the term has ended first.
	IsApplied bool
	// HasRequestsInFlight means that a reply is not yet in the log. The group was then not sealed.
	HasRequestsInFlight bool
}

// ProposeUpgrade proposes change and hold, of which either may be nil.
func (l *Leader) ProposeUpgrade(change *enginepb.PhaseChange, hold *enginepb.UpgradeHold, done func(UpgradeResult)) {
	callScheduler(l, func(s *scheduler, answer func(UpgradeResult)) {
		hasRequestsInFlight := s.fetches.hasClaims() ||
			slices.ContainsFunc(s.fetches.endpoints, func(queue *endpointQueue) bool { return queue.getStartedCount() > 0 })
		entry := s.proposals.reserveEntryWithCallback(change.SizeVT(), func(isApplied bool) {
			answer(UpgradeResult{isApplied, hasRequestsInFlight})
		})
		if !hasRequestsInFlight || change.GetPhase() != engine.PhaseSealed {
			entry.PhaseChange, entry.UpgradeHold = change, hold
		}
		s.proposals.sealEntry()
	}, done)
}

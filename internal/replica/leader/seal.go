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

// ProposeUpgrade proposes change, unless it is a seal and requests are in flight.
func (l *Leader) ProposeUpgrade(change *enginepb.PhaseChange, done func(UpgradeResult)) {
	callScheduler(l, func(s *scheduler, answer func(UpgradeResult)) {
		hasRequestsInFlight := slices.ContainsFunc(s.fetches.endpoints, func(queue *endpointQueue) bool { return queue.getStartedCount() > 0 })
		entry := s.proposals.reserveEntryWithCallback(change.SizeVT(), func(isApplied bool) {
			answer(UpgradeResult{isApplied, hasRequestsInFlight})
		})
		if !hasRequestsInFlight || change.GetPhase() != engine.PhaseSealed {
			entry.PhaseChange = change
		}
		s.proposals.sealEntry()
	}, done)
}

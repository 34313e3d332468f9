package replica

import (
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// A leader whose virtual machine waits for its host's CPUs delays every transaction that involves its group,
// whereas a majority outruns such a follower. journal/scale-out.md has the measurements.
const (
	// A leader with at least minStealPercent hands over to a peer with at most 1/stealFactor of its value.
	// Replicas on one machine have the same value, so they never do.
	minStealPercent = 10
	stealFactor     = 3
	// minOfferInterval counts from the election and from the last offer. A handover delays the group's
	// transactions too.
	minOfferInterval = 5 * time.Second
)

// SetStealPercent records the share of the CPU time that this machine recently needed and did not get.
func (r *Replica) SetStealPercent(percent uint32) {
	r.monitor.stealPercent, r.monitor.isStealMeasured = percent, true
}

// getReportedStealPercent returns 100 before the first measurement, so that a replica that has just restarted
// is not offered leadership.
func (g *groupMonitor) getReportedStealPercent() uint32 {
	if !g.isStealMeasured {
		return 100
	}
	return g.stealPercent
}

// checkStealTime offers leadership to the peer with the least steal time, if this leader has much more.
func (g *groupMonitor) checkStealTime() {
	now := g.config.Loop.Now()
	if g.stealPercent < minStealPercent || !g.IsServing() || now-max(g.leadership.electedTime, g.lastOfferTime) < minOfferInterval {
		return
	}
	// A handover would turn claimed requests, and their replies that are not yet in the log, into unknown outcomes.
	if g.leader.HasClaimedFetchWithin(minOfferInterval) {
		return
	}
	bestSlot, bestPercent := platform.NoSlot, g.stealPercent/stealFactor+1
	for slot := range g.members {
		if status := g.getStatus(slot); status != nil && status.Voter && status.HistoryComplete && status.StealPercent < bestPercent {
			bestSlot, bestPercent = slot, status.StealPercent
		}
	}
	if bestSlot != platform.NoSlot {
		g.lastOfferTime = now
		g.config.Logger.Info("offering leadership to a node with less CPU steal time",
			"steal_percent", g.stealPercent, "to_slot", bestSlot, "to_steal_percent", bestPercent)
		g.consensus.OfferLeadership(bestSlot)
	}
}

package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// journal/moving-leadership.md and journal/cost-of-a-leader.md have the measurements behind these values.
const (
	// minSlowerPeriod exceeds the age of a peer's values. Replicas on one machine measure the same delays at
	// different times, and must not hand over to each other.
	minSlowerPeriod = 2 * time.Second
	// minNearerPeriod is longer, because a distance is no emergency, and a node that has just caught up has cold caches and workers.
	minNearerPeriod = 5 * time.Second
	// minOfferInterval counts from the election and from the last offer. A handover delays the group's
	// transactions too.
	minOfferInterval = 5 * time.Second
	// A leader hands over once the gain that a peer's processor offers, summed over the ticks, reaches handoverCost. So it
	// leaves a much slower machine within a second, and a slightly slower one only if that stays so.
	handoverCost = 35 * time.Millisecond
	// maxTickGain makes that take three ticks, by which the peers on the same machine have reported the same delay.
	maxTickGain = handoverCost * 2 / 5
	// loadMemoryPeriod is for how long a former leader reports a delay that its own load may have caused. Every follower
	// would otherwise look faster than a saturated leader, and leadership would circle.
	loadMemoryPeriod = time.Minute
)

// handoverPolicy moves leadership to the replica with the lowest leaderCost. A slow or distant leader delays every transaction that
// involves its group, whereas a majority outruns such a follower.
//
// Every handover needs a positive total gain. Its cause determines only for how long that must have lasted.
type handoverPolicy struct {
	environment
	consensus   handoverConsensus
	statuses    *peerStatuses
	leadership  *leadership
	shutdown    shutdownCoordinator
	isPreferred bool

	stealPercent uint32
	// isStealMeasured is false until the first SetStealPercent, a second after the start.
	isStealMeasured bool
	average         processorAverage
	// delayAsLeader is reported until memoryEndTime.
	delayAsLeader processorDelay
	memoryEndTime time.Duration
	// missedGain is the sum that is compared with handoverCost.
	missedGain time.Duration
	// lastAdequateTimes holds when each peer last offered no gain with a lasting cause.
	lastAdequateTimes [platform.GroupSize]time.Duration
	lastOfferTime     time.Duration
	lags              lagTracker
}

// handoverConsensus is the part of consensus.Node that handoverPolicy uses.
type handoverConsensus interface {
	GetWriteDurations() (shortest, latest time.Duration)
	GetWakeDelay() time.Duration
	IsSendingSnapshot() bool
	OfferLeadership(slot int, reason string) bool
}

func newHandoverPolicy(
	env environment, node handoverConsensus, statuses *peerStatuses, leadership *leadership, isPreferred bool,
) *handoverPolicy {
	return &handoverPolicy{
		environment: env, consensus: node, statuses: statuses, leadership: leadership, isPreferred: isPreferred,
		shutdown: shutdownCoordinator{statuses: statuses, leadership: leadership},
	}
}

func (h *handoverPolicy) setStealPercent(percent uint32) {
	h.stealPercent, h.isStealMeasured = percent, true
}

func (h *handoverPolicy) getOwnCost() leaderCost {
	shortest, latest := h.consensus.GetWriteDurations()
	distance, reachesZone := h.statuses.getDistance(h.isPreferred)
	return leaderCost{
		processorDelay: processorDelay{h.stealPercent, h.consensus.GetWakeDelay()}, shortestWriteDuration: shortest, latestWriteDuration: latest,
		majorityRoundTrip: h.statuses.getMajorityRoundTrip(), distance: distance, reachesZone: reachesZone, isPreferred: h.isPreferred,
	}
}

// fillStatus reports a steal time of 100% before the first measurement, so that a replica that has just restarted
// is not offered leadership.
func (h *handoverPolicy) fillStatus(status *peerpb.Status) {
	reported := h.getOwnCost()
	reported.processorDelay = reported.getMaximum(h.average.getAverage())
	if h.loop.Now() < h.memoryEndTime {
		reported.processorDelay = reported.getMaximum(h.delayAsLeader)
	}
	if !h.isStealMeasured {
		reported.stealPercent = 100
	}
	reported.fillStatus(status)
	h.shutdown.fillStatus(status)
}

// handleTick takes the index that this replica has applied.
func (h *handoverPolicy) handleTick(appliedIndex uint64) {
	now, own := h.loop.Now(), h.getOwnCost()
	h.average.addSample(own.processorDelay)
	h.lags.recordTick(now, appliedIndex, h.statuses)
	var candidates []successor
	if h.leadership.isServing() {
		candidates = h.listCandidates(own)
	}
	lasting := h.selectLastingGains(candidates)
	h.updateMissedGain(candidates)
	switch {
	case h.lastOfferTime > h.leadership.electedTime && now-h.lastOfferTime < minOfferInterval:
	case len(lasting) > 0 && now-h.leadership.electedTime >= minOfferInterval:
		h.offerLeadership(own, lasting)
	case h.missedGain >= handoverCost && !h.consensus.IsSendingSnapshot():
		faster := slices.DeleteFunc(candidates, func(peer successor) bool { return peer.gain.getProcessorShare() <= 0 })
		// Steal time that begins with the term may be a quota.
		mayBeOwnLoad := own.getStealDelay() <= handoverMargin || now-h.leadership.electedTime < minOfferInterval
		if h.offerLeadership(own, faster) && mayBeOwnLoad {
			h.delayAsLeader, h.memoryEndTime = own.processorDelay, now+loadMemoryPeriod
		}
	}
}

// selectLastingGains returns the candidates whose disk or network has been better for long enough.
func (h *handoverPolicy) selectLastingGains(candidates []successor) (lasting []successor) {
	now := h.loop.Now()
	for slot := range h.lastAdequateTimes {
		if !slices.ContainsFunc(candidates, func(peer successor) bool { return peer.slot == slot && peer.gain.hasLastingCause() }) {
			h.lastAdequateTimes[slot] = now
		}
	}
	for _, peer := range candidates {
		period, isUrgent := now-h.lastAdequateTimes[peer.slot], peer.gain.disk > 0 || peer.gain.lease > 0
		if isUrgent && period >= minSlowerPeriod || period >= minNearerPeriod && !h.consensus.IsSendingSnapshot() {
			lasting = append(lasting, peer)
		}
	}
	return lasting
}

// updateMissedGain also subtracts, so separate short delays do not add up to a handover.
func (h *handoverPolicy) updateMissedGain(candidates []successor) {
	if len(candidates) == 0 {
		h.missedGain = 0
		return
	}
	best := slices.MaxFunc(candidates, func(a, b successor) int { return cmp.Compare(a.gain.getProcessorShare(), b.gain.getProcessorShare()) })
	h.missedGain = min(max(0, h.missedGain+min(best.gain.getProcessorShare(), maxTickGain)), handoverCost)
}

func (h *handoverPolicy) offerLeadership(own leaderCost, peers []successor) (isOffered bool) {
	// A peer whose disk is stalled or full still reports its earlier writes, but cannot lead.
	for _, peer := range peers {
		if reason := peer.gain.describeMainCause(); h.consensus.OfferLeadership(peer.slot, reason) {
			h.lastOfferTime = h.loop.Now()
			h.logger.Info("offering leadership", "to_slot", peer.slot, "reason", reason, "gain", peer.gain.getTotal(),
				"steal_percent", own.stealPercent, "to_steal_percent", peer.cost.stealPercent,
				"wake_delay", own.wakeDelay, "to_wake_delay", peer.cost.wakeDelay,
				"write_duration", own.shortestWriteDuration, "to_write_duration", peer.cost.latestWriteDuration,
				"round_trip", own.majorityRoundTrip, "to_round_trip", peer.cost.majorityRoundTrip,
				"distance", own.distance, "to_distance", peer.cost.distance)
			return true
		}
	}
	return false
}

type successor struct {
	slot int
	cost leaderCost
	gain handoverGain
}

// listCandidates returns the peers that reach a majority and could serve at once, by descending gain.
// Behind a leader without a lease all of them lag.
func (h *handoverPolicy) listCandidates(own leaderCost) (peers []successor) {
	for slot := range platform.GroupSize {
		status := h.statuses.getStatus(slot)
		if status == nil || !status.Voter || !status.HistoryComplete || status.MajorityRoundTrip == 0 {
			continue
		}
		cost := newLeaderCost(status)
		if gain := own.estimateHandoverGain(cost); gain.lease > 0 || h.lags.hasCaughtUp(slot, h.loop.Now()) {
			peers = append(peers, successor{slot, cost, gain})
		}
	}
	slices.SortStableFunc(peers, func(a, b successor) int { return cmp.Compare(b.gain.getTotal(), a.gain.getTotal()) })
	return peers
}

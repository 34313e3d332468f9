package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// journal/slow-leader.md and journal/moving-leadership.md have the measurements behind these values.
const (
	// A disk is slower than another if its writes take at least minWriteDuration, and delayFactor times the other's.
	minWriteDuration = 20 * time.Millisecond
	delayFactor      = 3
	// minMajorityRoundTrip is below the round trip at which a lease expires before its renewal arrives.
	minMajorityRoundTrip = 500 * time.Millisecond
	// minSlowerPeriod exceeds the age of a peer's values. Replicas on one machine measure the same delays at
	// different times, and must not hand over to each other.
	minSlowerPeriod = 2 * time.Second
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

// machineDelays are the delays that every replica measures, whether it leads or not.
type machineDelays struct {
	processorDelay
	// A disk is slower only if its fastest recent write is slower than the other's latest writes. Equal statistics
	// would often differ by chance, because an idle group writes once per second. Both are zero until measured.
	shortestWriteDuration, latestWriteDuration time.Duration
	// majorityRoundTrip is zero until measured.
	majorityRoundTrip time.Duration
}

func newMachineDelays(status *peerpb.Status) machineDelays {
	return machineDelays{
		processorDelay{status.StealPercent, time.Duration(status.WakeDelay)},
		time.Duration(status.ShortestWriteDuration), time.Duration(status.LatestWriteDuration), time.Duration(status.MajorityRoundTrip),
	}
}

func (d machineDelays) hasSlowerDisk(other machineDelays) bool {
	return other.latestWriteDuration > 0 &&
		d.shortestWriteDuration >= max(minWriteDuration, delayFactor*other.latestWriteDuration)
}

func (d machineDelays) hasSlowerNetwork(other machineDelays) bool {
	return other.majorityRoundTrip > 0 && d.majorityRoundTrip >= max(minMajorityRoundTrip, other.majorityRoundTrip*3/2)
}

func (d machineDelays) isSlower(other machineDelays) bool {
	return d.estimateGain(other.processorDelay) > 0 || d.hasSlowerDisk(other) || d.hasSlowerNetwork(other)
}

// handoverPolicy moves leadership away from a slow machine. Such a leader delays every transaction that involves
// its group, whereas a majority outruns such a follower. Among equally fast machines it selects a preferred one.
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
	// lastAdequateTime is when this replica last knew no peer with a better disk, network or zone.
	lastAdequateTime, lastOfferTime time.Duration
}

// handoverConsensus is the part of consensus.Node that handoverPolicy uses.
type handoverConsensus interface {
	GetWriteDurations() (shortest, latest time.Duration)
	GetWakeDelay() time.Duration
	IsSendingSnapshot() bool
	OfferLeadership(slot int) bool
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

func (h *handoverPolicy) getOwnDelays() machineDelays {
	shortest, latest := h.consensus.GetWriteDurations()
	return machineDelays{processorDelay{h.stealPercent, h.consensus.GetWakeDelay()}, shortest, latest, h.statuses.getMajorityRoundTrip()}
}

// fillStatus reports a steal time of 100% before the first measurement, so that a replica that has just restarted
// is not offered leadership.
func (h *handoverPolicy) fillStatus(status *peerpb.Status) {
	own := h.getOwnDelays()
	reported := own.getMaximum(h.average.getAverage())
	if h.loop.Now() < h.memoryEndTime {
		reported = reported.getMaximum(h.delayAsLeader)
	}
	status.StealPercent, status.WakeDelay = reported.stealPercent, int64(reported.wakeDelay)
	status.ShortestWriteDuration = int64(own.shortestWriteDuration)
	status.LatestWriteDuration = int64(own.latestWriteDuration)
	status.MajorityRoundTrip = int64(own.majorityRoundTrip)
	status.IsPreferredLeader = h.isPreferred
	h.shutdown.fillStatus(status)
	if !h.isStealMeasured {
		status.StealPercent = 100
	}
}

func (h *handoverPolicy) handleTick() {
	now, own := h.loop.Now(), h.getOwnDelays()
	h.average.addSample(own.processorDelay)
	var candidates []peerDelays
	if h.leadership.isServing() {
		candidates = h.listCandidates(own)
	}
	better := slices.DeleteFunc(slices.Clone(candidates), func(peer peerDelays) bool { return !peer.isBetter })
	if len(better) == 0 {
		h.lastAdequateTime = now
	}
	h.updateMissedGain(candidates)
	switch {
	case h.lastOfferTime > h.leadership.electedTime && now-h.lastOfferTime < minOfferInterval:
	case now-h.lastAdequateTime >= minSlowerPeriod && now-h.leadership.electedTime >= minOfferInterval:
		h.offerLeadership(own, better)
	case h.missedGain >= handoverCost && !h.consensus.IsSendingSnapshot():
		faster := slices.DeleteFunc(candidates, func(peer peerDelays) bool { return peer.gain <= 0 })
		// Steal time that begins with the term may be a quota.
		mayBeOwnLoad := own.getStealDelay() <= minProcessorGain || now-h.leadership.electedTime < minOfferInterval
		if h.offerLeadership(own, faster) && mayBeOwnLoad {
			h.delayAsLeader, h.memoryEndTime = own.processorDelay, now+loadMemoryPeriod
		}
	}
}

// updateMissedGain also subtracts, so separate short delays do not add up to a handover.
func (h *handoverPolicy) updateMissedGain(candidates []peerDelays) {
	if len(candidates) == 0 {
		h.missedGain = 0
	} else {
		h.missedGain = min(max(0, h.missedGain+min(candidates[0].gain, maxTickGain)), handoverCost)
	}
}

func (h *handoverPolicy) offerLeadership(own machineDelays, peers []peerDelays) (isOffered bool) {
	// A peer whose disk is stalled or full still reports its earlier writes, but cannot lead.
	for _, peer := range peers {
		if h.consensus.OfferLeadership(peer.slot) {
			h.lastOfferTime = h.loop.Now()
			h.logger.Info("offering leadership to a node on a faster machine or in the leader_zone", "to_slot", peer.slot,
				"steal_percent", own.stealPercent, "to_steal_percent", peer.stealPercent,
				"wake_delay", own.wakeDelay, "to_wake_delay", peer.wakeDelay,
				"write_duration", own.shortestWriteDuration, "to_write_duration", peer.latestWriteDuration,
				"round_trip", own.majorityRoundTrip, "to_round_trip", peer.majorityRoundTrip)
			return true
		}
	}
	return false
}

type peerDelays struct {
	slot int
	machineDelays
	// gain is processorDelay.estimateGain, less what a slower disk would add. isBetter is set for a faster disk or network, or the preferred zone.
	gain     time.Duration
	isBetter bool
}

// listCandidates returns the peers that are slower in no respect, by descending gain.
func (h *handoverPolicy) listCandidates(own machineDelays) (peers []peerDelays) {
	for slot := range platform.GroupSize {
		status := h.statuses.getStatus(slot)
		if status == nil || !status.Voter || !status.HistoryComplete {
			continue
		}
		// A slow network outweighs the other delays, because a leader without a lease sends no request at all.
		if delays := newMachineDelays(status); own.hasSlowerNetwork(delays) || !delays.isSlower(own) {
			isBetter := own.hasSlowerNetwork(delays) || own.hasSlowerDisk(delays) || status.IsPreferredLeader && !h.isPreferred
			gain := own.estimateGain(delays.processorDelay) - max(0, delays.shortestWriteDuration-own.latestWriteDuration)
			peers = append(peers, peerDelays{slot, delays, gain, isBetter})
		}
	}
	slices.SortStableFunc(peers, func(a, b peerDelays) int { return cmp.Compare(b.gain, a.gain) })
	return peers
}

package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// journal/scale-out.md and journal/slow-leader.md have the measurements behind these values.
const (
	// A machine is slower than another if a delay is at least its minimum, and delayFactor times the other's.
	minStealPercent  = 10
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
)

// machineDelays are the delays that do not depend on whether a replica leads.
type machineDelays struct {
	stealPercent uint32
	// A disk is slower only if its fastest recent write is slower than the other's latest writes. Equal statistics
	// would often differ by chance, because an idle group writes once per second. Both are zero until measured.
	shortestWriteDuration, latestWriteDuration time.Duration
	// majorityRoundTrip is zero until measured.
	majorityRoundTrip time.Duration
}

func newMachineDelays(status *peerpb.Status) machineDelays {
	return machineDelays{
		status.StealPercent, time.Duration(status.ShortestWriteDuration), time.Duration(status.LatestWriteDuration),
		time.Duration(status.MajorityRoundTrip),
	}
}

func (d machineDelays) hasMoreStealTime(other machineDelays) bool {
	return d.stealPercent >= max(minStealPercent, delayFactor*other.stealPercent)
}

func (d machineDelays) hasSlowerDisk(other machineDelays) bool {
	return other.latestWriteDuration > 0 &&
		d.shortestWriteDuration >= max(minWriteDuration, delayFactor*other.latestWriteDuration)
}

func (d machineDelays) hasSlowerNetwork(other machineDelays) bool {
	return other.majorityRoundTrip > 0 && d.majorityRoundTrip >= max(minMajorityRoundTrip, other.majorityRoundTrip*3/2)
}

func (d machineDelays) isSlower(other machineDelays) bool {
	return d.hasMoreStealTime(other) || d.hasSlowerDisk(other) || d.hasSlowerNetwork(other)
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
	// isStealMeasured is false until the first SetStealPercent, a few seconds after the start.
	isStealMeasured bool
	// lastAdequateTime is when this replica last knew no better peer.
	lastAdequateTime, lastOfferTime time.Duration
}

// handoverConsensus is the part of consensus.Node that handoverPolicy uses.
type handoverConsensus interface {
	GetWriteDurations() (shortest, latest time.Duration)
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
	return machineDelays{h.stealPercent, shortest, latest, h.statuses.getMajorityRoundTrip()}
}

// fillStatus reports a steal time of 100% before the first measurement, so that a replica that has just restarted
// is not offered leadership.
func (h *handoverPolicy) fillStatus(status *peerpb.Status) {
	own := h.getOwnDelays()
	status.StealPercent = own.stealPercent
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
	peers := h.listBetterPeers(own)
	switch {
	case len(peers) == 0 || !h.leadership.isServing():
		h.lastAdequateTime = now
	case now-h.lastAdequateTime >= minSlowerPeriod && now-max(h.leadership.electedTime, h.lastOfferTime) >= minOfferInterval:
		h.offerLeadership(own, peers)
	}
}

func (h *handoverPolicy) offerLeadership(own machineDelays, peers []peerDelays) {
	h.lastOfferTime = h.loop.Now()
	// A peer whose disk is stalled or full still reports its earlier writes, but cannot lead.
	for _, peer := range peers {
		if h.consensus.OfferLeadership(peer.slot) {
			h.logger.Info("offering leadership to a node on a faster machine or in the leader_zone", "to_slot", peer.slot,
				"steal_percent", own.stealPercent, "to_steal_percent", peer.stealPercent,
				"write_duration", own.shortestWriteDuration, "to_write_duration", peer.latestWriteDuration,
				"round_trip", own.majorityRoundTrip, "to_round_trip", peer.majorityRoundTrip)
			return
		}
	}
}

type peerDelays struct {
	slot int
	machineDelays
}

// listBetterPeers returns the peers that are faster in one respect and slower in none, by ascending steal time. Unless
// this replica is preferred, it adds the preferred peers that are not slower.
func (h *handoverPolicy) listBetterPeers(own machineDelays) (peers []peerDelays) {
	for slot := range platform.GroupSize {
		status := h.statuses.getStatus(slot)
		if status == nil || !status.Voter || !status.HistoryComplete {
			continue
		}
		// A slow network outweighs the other delays, because a leader without a lease sends no request at all.
		delays := newMachineDelays(status)
		isPreferred := status.IsPreferredLeader && !h.isPreferred
		if own.hasSlowerNetwork(delays) || (isPreferred || own.isSlower(delays)) && !delays.isSlower(own) {
			peers = append(peers, peerDelays{slot, delays})
		}
	}
	slices.SortStableFunc(peers, func(a, b peerDelays) int { return cmp.Compare(a.stealPercent, b.stealPercent) })
	return peers
}

package replica

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
)

// journal/slow-leader.md and journal/cost-of-a-leader.md have the measurements behind these values.
const (
	// handoverMargin is the gain per entry that never justifies a handover.
	handoverMargin = time.Millisecond
	// A disk is slower than another if its writes take at least minWriteDuration, and delayFactor times the other's.
	minWriteDuration = 20 * time.Millisecond
	delayFactor      = 3
	// A distance is longer than another if it exceeds distancePercent of that by distanceTolerance. A busy replica
	// measures longer round trips than an idle one.
	distancePercent   = 125
	distanceTolerance = 2 * time.Millisecond
	// zoneCost is charged outside the leader_zone, which thus wins among equal machines at any distance. It is charged again
	// without a link to that zone.
	zoneCost = 3 * handoverMargin
	// minMajorityRoundTrip is below the round trip at which a lease expires before its renewal arrives. A leader without a
	// lease sends no request at all, so leaseCost outweighs every other cost.
	minMajorityRoundTrip = 500 * time.Millisecond
	leaseCost            = time.Minute
)

// leaderCost has what a replica would add to each entry as the leader. Every replica measures it, whether it leads or not.
type leaderCost struct {
	processorDelay
	// A disk is slower only if its fastest recent write is slower than the other's latest writes. Equal statistics
	// would often differ by chance, because an idle group writes once per second. Both are zero until measured.
	shortestWriteDuration, latestWriteDuration time.Duration
	// majorityRoundTrip and distance are the results of the peerStatuses' methods.
	majorityRoundTrip, distance time.Duration
	isPreferred, reachesZone    bool
}

func newLeaderCost(status *peerpb.Status) leaderCost {
	return leaderCost{
		processorDelay:        processorDelay{status.StealPercent, time.Duration(status.WakeDelay)},
		shortestWriteDuration: time.Duration(status.ShortestWriteDuration), latestWriteDuration: time.Duration(status.LatestWriteDuration),
		majorityRoundTrip: time.Duration(status.MajorityRoundTrip), distance: time.Duration(status.Distance), isPreferred: status.IsPreferredLeader,
		reachesZone: status.ReachesLeaderZone,
	}
}

func (c leaderCost) fillStatus(status *peerpb.Status) {
	status.StealPercent, status.WakeDelay = c.stealPercent, int64(c.wakeDelay)
	status.ShortestWriteDuration, status.LatestWriteDuration = int64(c.shortestWriteDuration), int64(c.latestWriteDuration)
	status.MajorityRoundTrip, status.Distance, status.IsPreferredLeader = int64(c.majorityRoundTrip), int64(c.distance), c.isPreferred
	status.ReachesLeaderZone = c.reachesZone
}

// handoverGain is by how much sooner each entry would commit under another leader, by cause. A term may be negative.
//
// A term is positive only by what the measurements prove, and negative by at least what they prove in the other direction.
// So of two replicas, at most one gains by a handover to the other.
type handoverGain struct {
	processor, disk, distance, lease time.Duration
}

func (c leaderCost) estimateHandoverGain(peer leaderCost) (gain handoverGain) {
	gain.processor = c.estimateExcess(peer.processorDelay) - peer.estimateExcess(c.processorDelay)
	gain.disk = c.getDiskExcess(peer) - max(0, peer.shortestWriteDuration-c.latestWriteDuration)
	if c.distance > 0 && peer.distance > 0 && c.reachesZone == peer.reachesZone {
		gain.distance = max(0, c.distance-peer.distance*distancePercent/100-distanceTolerance) - max(0, peer.distance-c.distance)
	}
	gain.distance += c.getZoneCost() - peer.getZoneCost()
	gain.lease = c.getLeaseExcess(peer) - peer.getLeaseExcess(c)
	return gain
}

func (c leaderCost) getDiskExcess(other leaderCost) time.Duration {
	if other.latestWriteDuration == 0 || c.shortestWriteDuration < max(minWriteDuration, delayFactor*other.latestWriteDuration) {
		return 0
	}
	return c.shortestWriteDuration - other.latestWriteDuration
}

func (c leaderCost) getZoneCost() time.Duration {
	switch {
	case c.isPreferred:
		return 0
	case c.reachesZone:
		return zoneCost
	}
	return 2 * zoneCost
}

func (c leaderCost) getLeaseExcess(other leaderCost) time.Duration {
	if other.majorityRoundTrip == 0 || c.majorityRoundTrip < max(minMajorityRoundTrip, other.majorityRoundTrip*3/2) {
		return 0
	}
	return leaseCost
}

// getTotal is positive if a handover pays.
func (g handoverGain) getTotal() time.Duration {
	return g.processor + g.disk + g.distance + g.lease - handoverMargin
}

// getProcessorShare returns the part of the total that the processor alone would justify.
func (g handoverGain) getProcessorShare() time.Duration {
	return min(g.getTotal(), g.processor-handoverMargin)
}

// hasLastingCause reports whether a handover pays for another reason than the processor.
func (g handoverGain) hasLastingCause() bool {
	return g.getTotal() > 0 && g.getTotal() > g.processor
}

func (g handoverGain) describeMainCause() string {
	switch max(g.processor, g.disk, g.distance, g.lease) {
	case g.lease:
		return "a peer reaches a majority within its lease"
	case g.disk:
		return "a peer has a faster disk"
	case g.processor:
		return "a peer has a faster processor"
	}
	return "a peer is nearer to the majority and the leader_zone"
}

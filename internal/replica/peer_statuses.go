package replica

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
)

const (
	statusInterval = 200 * time.Millisecond
	// statusTimeout is the age of a status at which its sender counts as down.
	statusTimeout = 2 * time.Second
	// maxBackupStatusAge keeps a follower that has just failed from being selected for a backup.
	maxBackupStatusAge = 2 * statusInterval
	// cutOffTimeout is the silence of a majority after which a replica counts as cut off.
	cutOffTimeout = 4 * statusInterval
	// roundTripSampleCount statuses span one second.
	roundTripSampleCount = 5
	// distanceSampleCount statuses span ten seconds, in which even a saturated replica answers one of them promptly.
	distanceSampleCount = 50
	// minOriginDistance is less than the distance between the random origins of two processes' monotonic times.
	minOriginDistance = 24 * time.Hour
)

// peerStatuses holds the latest status of each other replica of the group, and the round trip to it.
type peerStatuses struct {
	environment
	peers     [platform.GroupSize]peerStatus
	startTime time.Duration
}

type peerStatus struct {
	status      *peerpb.Status
	receiveTime time.Duration
	roundTrip   roundTripEstimate
	// hasRefused is set once the peer has refused a connection.
	hasRefused bool
	// isBehind is set if status was more than maxReadyLag entries behind this replica when it arrived.
	isBehind bool
	// isDelayed is set if status lacks an entry that this replica had applied at the previous status, as after a failure
	// of the peer's disk. ownAppliedIndex is that of this replica when status arrived.
	isDelayed       bool
	ownAppliedIndex uint64
}

func newPeerStatuses(env environment) *peerStatuses {
	return &peerStatuses{environment: env, startTime: env.loop.Now()}
}

// recordStatus requires that status.EchoedMonotonicTime is a time of this loop. appliedIndex is this replica's.
// It reports whether status is the first of its process.
func (s *peerStatuses) recordStatus(slot int, status *peerpb.Status, appliedIndex uint64) (isNewProcess bool) {
	peer := &s.peers[slot]
	isNewProcess = peer.status == nil || time.Duration(status.MonotonicTime-peer.status.MonotonicTime).Abs() >= minOriginDistance
	if isNewProcess {
		peer.roundTrip = roundTripEstimate{} // The process may run on another machine.
	}
	peer.status, peer.receiveTime = status, s.loop.Now()
	if echoedTime := time.Duration(status.EchoedMonotonicTime); echoedTime != 0 {
		peer.roundTrip.addSample(echoedTime, peer.receiveTime-time.Duration(status.EchoDelay))
	}
	peer.isDelayed = status.AppliedIndex != nil && *status.AppliedIndex < peer.ownAppliedIndex
	peer.ownAppliedIndex = appliedIndex
	peer.isBehind = status.AppliedIndex != nil && *status.AppliedIndex+maxReadyLag < appliedIndex
	return isNewProcess
}

// recordRefusal makes a peer count as down until its first status.
func (s *peerStatuses) recordRefusal(slot int) { s.peers[slot].hasRefused = true }

func (s *peerStatuses) getStatusAge(slot int) time.Duration {
	return s.loop.Now() - s.peers[slot].receiveTime
}

// getStatus returns the status of a peer, or nil if it has sent none within statusTimeout.
func (s *peerStatuses) getStatus(slot int) *peerpb.Status {
	if s.getStatusAge(slot) <= statusTimeout {
		return s.peers[slot].status
	}
	return nil
}

// listStatuses returns the results of getStatus that are not nil, in order of slot.
func (s *peerStatuses) listStatuses() (statuses []*peerpb.Status) {
	for slot := range s.peers {
		if status := s.getStatus(slot); status != nil {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

// countPeers returns the number of other replicas whose recent status satisfies condition.
func (s *peerStatuses) countPeers(condition func(*peerpb.Status) bool) (count int) {
	for _, status := range s.listStatuses() {
		if condition(status) {
			count++
		}
	}
	return count
}

func (s *peerStatuses) isCutOff() bool {
	silentCount := 0
	for slot := range s.peers {
		if slot != s.self.Slot && s.getStatusAge(slot) > cutOffTimeout {
			silentCount++
		}
	}
	return silentCount >= platform.Majority
}

func hasCompleteHistory(status *peerpb.Status) bool {
	return status.HistoryComplete && !status.Diverged
}

// countHistoryCopies returns the number of peers whose disks have the history of the log up to index. A history is
// complete relative to its own replica's position, so that of an empty replica is too.
func (s *peerStatuses) countHistoryCopies(index uint64) int {
	return s.countPeers(func(status *peerpb.Status) bool {
		return hasCompleteHistory(status) && status.GetAppliedIndex() >= index
	})
}

// describeMember tells the leader whether a replica can attest, and how far away it is.
func (s *peerStatuses) describeMember(slot int) attestation.Member {
	peer, status := &s.peers[slot], s.getStatus(slot)
	member := attestation.Member{
		RoundTrip: peer.roundTrip.minimum, IsRoundTripUnknown: len(peer.roundTrip.samples) == 0, LatestSample: peer.roundTrip.latest,
		SkipReason: attestation.SkipCatchingUp,
	}
	member.IsRebuilding = status != nil && !status.Voter
	switch {
	case slot == s.self.Slot:
		return attestation.Member{}
	case peer.status == nil && !peer.hasRefused && s.loop.Now()-s.startTime <= statusTimeout:
		// The nearest peers can elect a restarted replica before the others have connected to it.
		member.SkipReason = attestation.NotSkipped
	case status == nil:
		member.SkipReason, member.SkipDetail = attestation.SkipDown, "it sends no status to the leader"
	case status.Diverged:
		member.SkipDetail = "its state differs from the majority's, and it waits to be rebuilt"
	case peer.isBehind:
		member.SkipDetail = "it is far behind the log"
	case !status.Voter:
		member.SkipDetail = "it is not yet a voter"
	default:
		member.SkipReason = attestation.NotSkipped
	}
	return member
}

// selectBackupSlot returns a random follower that has storedDeployments and can serve a backup, or else this replica.
func (s *peerStatuses) selectBackupSlot(storedDeployments []uint32) int {
	for _, slot := range s.loop.Random().Perm(platform.GroupSize) {
		status := s.peers[slot].status
		if status.GetVoter() && hasCompleteHistory(status) && s.getStatusAge(slot) <= maxBackupStatusAge &&
			slices.Equal(status.StoredDeployments, storedDeployments) && !s.peers[slot].isDelayed {
			return slot
		}
	}
	return s.self.Slot
}

// getMajorityRoundTrip returns the time within which a majority answers this replica, or zero if it is not known.
func (s *peerStatuses) getMajorityRoundTrip() time.Duration {
	return s.findMajorityRoundTrip(func(estimate *roundTripEstimate) time.Duration { return estimate.minimum })
}

// getDistance returns the round trips that a leader here would add to each entry, or zero if they are not known. One is that to a
// majority. The other is that to the leader_zone: the four entries of a transaction share four exchanges with the clients, the
// endpoints and the other leaders there. isPreferred means that this replica is in that zone. The second round trip
// is omitted unless reachesZone is set.
func (s *peerStatuses) getDistance(isPreferred bool) (distance time.Duration, reachesZone bool) {
	distance = s.findMajorityRoundTrip((*roundTripEstimate).getDistance)
	if isPreferred || distance == 0 {
		return distance, isPreferred
	}
	var zoneRoundTrips []time.Duration
	for slot := range s.peers {
		if estimate := &s.peers[slot].roundTrip; s.getStatus(slot).GetIsPreferredLeader() && len(estimate.samples) > 0 {
			zoneRoundTrips = append(zoneRoundTrips, estimate.getDistance())
		}
	}
	if len(zoneRoundTrips) == 0 {
		return distance, false
	}
	return distance + slices.Min(zoneRoundTrips), true
}

func (s *peerStatuses) findMajorityRoundTrip(getRoundTrip func(*roundTripEstimate) time.Duration) time.Duration {
	roundTrips := []time.Duration{0} // This replica is part of the majority.
	for slot := range s.peers {
		if estimate := &s.peers[slot].roundTrip; s.getStatus(slot) != nil && len(estimate.samples) > 0 {
			roundTrips = append(roundTrips, max(1, getRoundTrip(estimate)))
		}
	}
	if len(roundTrips) < platform.Majority {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[platform.Majority-1]
}

// roundTripEstimate is the minimum of the latest samples, so that the stalls of a process are not taken for distance.
type roundTripEstimate struct {
	samples []time.Duration
	minimum time.Duration
	latest  attestation.RoundTripSample
}

// addSample ignores further echoes of one status: all that have queued up during a stall would include that stall.
func (e *roundTripEstimate) addSample(sendTime, returnTime time.Duration) {
	if sendTime <= e.latest.SendTime {
		return
	}
	e.latest = attestation.RoundTripSample{SendTime: sendTime, Duration: max(returnTime-sendTime, 0)}
	e.samples = append(getLastElements(e.samples, distanceSampleCount-1), e.latest.Duration)
	e.minimum = slices.Min(getLastElements(e.samples, roundTripSampleCount))
}

// getDistance requires a sample.
func (e *roundTripEstimate) getDistance() time.Duration { return slices.Min(e.samples) }

// getLastElements returns at most count elements.
func getLastElements[T any](elements []T, count int) []T {
	return elements[max(0, len(elements)-count):]
}

package replica

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/attestation"
)

// roundTripSampleCount statuses span one second.
const roundTripSampleCount = 5

// roundTripEstimate is the minimum of the latest samples, so that the stalls of a process are not taken for distance.
type roundTripEstimate struct {
	samples               []time.Duration
	minimum, lastSendTime time.Duration
}

// addSample ignores further echoes of one status: all that have queued up during a stall would include that stall.
func (e *roundTripEstimate) addSample(sendTime, returnTime time.Duration) {
	if sendTime <= e.lastSendTime {
		return
	}
	e.lastSendTime = sendTime
	e.samples = append(e.samples[max(0, len(e.samples)+1-roundTripSampleCount):], max(returnTime-sendTime, 0))
	e.minimum = slices.Min(e.samples)
}

// describeMember tells the leader whether a replica can attest, and how far away it is.
func (g *groupMonitor) describeMember(slot int) attestation.Member {
	m, status := &g.members[slot], g.getStatus(slot)
	described := attestation.Member{RoundTrip: m.roundTrip.minimum, SkipReason: attestation.SkipCatchingUp}
	switch {
	case slot == g.config.Self.Slot:
		return attestation.Member{}
	case status == nil:
		described.SkipReason, described.SkipDetail = attestation.SkipDown, "it sends no status to the leader"
	case status.Diverged:
		described.SkipDetail = "its state differs from the majority's, and it waits to be rebuilt"
	case m.isBehind:
		described.SkipDetail = "it is far behind the log"
	case !status.Voter:
		described.SkipDetail = "it is not yet a voter"
	default:
		described.SkipReason = attestation.NotSkipped
	}
	return described
}

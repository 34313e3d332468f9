package replica

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/replica/leader"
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
func (g *groupMonitor) describeMember(slot int) leader.Member {
	m, status := &g.members[slot], g.getStatus(slot)
	described := leader.Member{RoundTrip: m.roundTrip.minimum, SkipReason: reprisev1.SkipReason_SKIP_REASON_CATCHING_UP}
	switch {
	case slot == g.config.Self.Slot:
		return leader.Member{}
	case status == nil:
		described.SkipReason, described.SkipDetail = reprisev1.SkipReason_SKIP_REASON_DOWN, "it sends no status to the leader"
	case status.Diverged:
		described.SkipDetail = "its state differs from the majority's, and it waits to be rebuilt"
	case m.isBehind:
		described.SkipDetail = "it is far behind the log"
	case !status.Voter:
		described.SkipDetail = "it is not yet a voter"
	default:
		described.SkipReason = reprisev1.SkipReason_SKIP_REASON_UNSPECIFIED
	}
	return described
}

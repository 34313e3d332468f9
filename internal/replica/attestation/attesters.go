package attestation

import (
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// lagSmoothing is the weight of the average against a new sample of a replica's lag.
	lagSmoothing = 16
	// lagTimeout is for how long measured lags count. On a quiet group they say nothing about the next commit.
	lagTimeout = 2 * time.Second
	// allowedRoundTrips covers the attestation's own round trip, and as much again for jitter or a repeated append.
	allowedRoundTrips = 2
)

// SkipReason says why decisions do not wait for a replica. The values are those of the API's SkipReason.
type SkipReason uint8

// The reasons for skipping a replica.
const (
	NotSkipped     SkipReason = iota
	SkipDown                  // The leader receives no status from it.
	SkipCatchingUp            // It is far behind the log, is no voter, or waits to be rebuilt.
	SkipSlow                  // Its attestations are later than its round trip explains.
	SkipExcluded              // It was repeatedly the only replica to mismatch.
)

// SkippedReplica is a replica whose attestations a decision does not wait for.
type SkippedReplica struct {
	Slot   int
	Reason SkipReason
	Detail string
}

// Member is what the statuses of a replica say about it.
type Member struct {
	RoundTrip time.Duration
	// SkipReason and SkipDetail are set if the replica is down or catching up.
	SkipReason SkipReason
	SkipDetail string
}

func (m Member) isHealthy() bool { return m.SkipReason == NotSkipped }

// attesterSet decides whose attestations a decision waits for, and for how long. A lag is the time by which an
// attestation follows those of the majority. Each limit on it grows with the replica's round trip, so distance
// alone never makes a replica slow.
type attesterSet struct {
	attestationTimeout time.Duration
	attesters          [platform.GroupSize]attester
}

type attester struct {
	Member
	averageLag, sampleTime time.Duration
	// isOverdue is set from a timeout until an attestation arrives with a normal lag.
	isOverdue bool
}

// getTimeout returns the lag at which a decision stops waiting for a replica.
func (s *attesterSet) getTimeout(slot int) time.Duration {
	return s.attestationTimeout + allowedRoundTrips*s.attesters[slot].RoundTrip
}

func (s *attesterSet) getMaxNormalLag(slot int) time.Duration {
	return s.getTimeout(slot) - s.attestationTimeout/2
}

// updateMember forgets the lags of a replica that is down or catching up, so that it is awaited as soon as it is
// back.
func (s *attesterSet) updateMember(slot int, member Member, now time.Duration) {
	a := &s.attesters[slot]
	if !member.isHealthy() || now-a.sampleTime > lagTimeout {
		*a = attester{}
	}
	a.Member = member
}

// recordLag never makes a replica overdue, because lag includes any stall of the leader.
func (s *attesterSet) recordLag(slot int, lag, now time.Duration) {
	a := &s.attesters[slot]
	a.averageLag += (min(lag, s.getTimeout(slot)) - a.averageLag) / lagSmoothing
	a.isOverdue, a.sampleTime = a.isOverdue && lag > s.getMaxNormalLag(slot), now
}

func (s *attesterSet) recordTimeout(slot int, now time.Duration) {
	s.recordLag(slot, s.getTimeout(slot), now)
	s.attesters[slot].isOverdue = true
}

func (s *attesterSet) getAwaited() (awaited slotSet) {
	for slot := range s.attesters {
		if a := &s.attesters[slot]; a.isHealthy() && !a.isOverdue && a.averageLag <= s.getMaxNormalLag(slot) {
			awaited |= 1 << slot
		}
	}
	return awaited
}

func (s *attesterSet) listSkipped(exclusion *enginepb.Exclusion) (list []SkippedReplica) {
	awaited := s.getAwaited()
	for slot, a := range s.attesters {
		skipped := SkippedReplica{Slot: slot, Reason: a.SkipReason, Detail: a.SkipDetail}
		switch {
		case !a.isHealthy():
		case !awaited.containsSlot(slot):
			skipped.Reason = SkipSlow
			skipped.Detail = fmt.Sprintf(
				"its attestations are more than %v behind the majority's, at a round trip of %v",
				s.getMaxNormalLag(slot).Round(time.Millisecond), a.RoundTrip.Round(100*time.Microsecond))
		case exclusion != nil && int(exclusion.Slot) == slot:
			skipped.Reason = SkipExcluded
			skipped.Detail = fmt.Sprintf("it was repeatedly the only dissenter on %d deployments",
				len(exclusion.Deployments))
		default:
			continue
		}
		list = append(list, skipped)
	}
	return list
}

// ListSkippedReplicas returns the replicas whose attestations a decision does not wait for.
func (c *Collector) ListSkippedReplicas() []SkippedReplica {
	return c.attesters.listSkipped(c.config.State.GetExclusion())
}

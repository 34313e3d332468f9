package attestation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// lagSmoothing is the weight of the average against a new sample of a replica's lag.
	lagSmoothing = 16
	// lagTimeout is for how long measured lags count. On a quiet group they say nothing about the next commit.
	lagTimeout = 2 * time.Second
	// minReportTime lets a client find the replicas that its commit has skipped in the status, despite later commits.
	minReportTime = time.Second
	// allowedRoundTrips covers the attestation's own round trip, and as much again for jitter or a repeated append.
	allowedRoundTrips = 2
	// maxSlowdown is how many times as long as the majority a replica may take under the same load. Load delays some
	// attestations, and a slow machine all: a replica that exceeds maxLastingSlowdown for slowdownTimeout gets no such allowance.
	maxSlowdown        = 4
	maxLastingSlowdown = 2
	slowdownTimeout    = 500 * time.Millisecond
	// A replica is overdue until it has had no lag beyond its timeout for a backoff, which doubles if it is overdue again
	// within maxBackoff. Meanwhile it is awaited only for 1/overdueTimeoutDivisor of the attestation timeout, and only while it
	// answers within that time. So periodic stalls delay the commits in progress little, and those between stalls are attested.
	minBackoff            = 200 * time.Millisecond
	maxBackoff            = 2 * time.Second
	overdueTimeoutDivisor = 5
	// minLagInterval is the length of each interval in attester.minLags, and noLag its value without a sample.
	minLagInterval = 500 * time.Millisecond
	noLag          = time.Hour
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
	// RoundTrip is the least of the last second's samples. It is zero if IsRoundTripUnknown is set.
	RoundTrip          time.Duration
	IsRoundTripUnknown bool
	LatestSample       RoundTripSample
	// SkipReason and SkipDetail are set if the replica is down or catching up.
	SkipReason SkipReason
	SkipDetail string
	// IsRebuilding is set while it replaces lost or discarded data, and is thus no voter.
	IsRebuilding bool
}

func (m Member) isHealthy() bool { return m.SkipReason == NotSkipped }

// attesterSet decides whose attestations a decision waits for, and for how long. A lag is the time by which an
// attestation follows those of the majority. Each limit on it grows with the replica's round trip, so distance
// alone never makes a replica slow.
type attesterSet struct {
	attestationTimeout time.Duration
	attesters          [platform.GroupSize]attester
	// attestationTimes holds when each replica last attested a transaction or a fetch.
	attestationTimes [platform.GroupSize]time.Duration
	// slowdowns outlast lagTimeout, because a machine stays slow on a quiet group.
	slowdowns [platform.GroupSize]slowdownPeriod
	delays    [platform.GroupSize]delaySeries
	// intervalEndTime is when the present interval of attester.minLags ends.
	intervalEndTime   time.Duration
	majorityRoundTrip time.Duration
}

type attester struct {
	Member
	averageLag, sampleTime time.Duration
	// minLags holds the least lag in the present and in the previous interval.
	minLags [2]time.Duration
	// isOverdue is set from a timeout until an attestation arrives with a normal lag after backoffEndTime.
	// keepsUp is set while it answers within getOverdueTimeout.
	isOverdue, keepsUp      bool
	backoff, backoffEndTime time.Duration
	// wasSkipped is set from a decision that does not wait for it, at skipTime, until one includes it minReportTime later.
	wasSkipped bool
	skipTime   time.Duration
}

// slowdownPeriod has the times of the first and the last attestation in a series beyond maxLastingSlowdown.
type slowdownPeriod struct{ firstTime, lastTime time.Duration }

// recordSlowdown takes the whole lag of an attestation in a round that the majority has answered after majorityDuration.
// Only a round under load extends a series, but any round can end it, so separate stalls never add up to a slowdown.
func (s *attesterSet) recordSlowdown(slot int, lag, majorityDuration, now time.Duration) {
	period, loadAllowance := &s.slowdowns[slot], s.getLoadAllowance(majorityDuration)
	isLoaded := loadAllowance >= s.attestationTimeout
	switch {
	case isLoaded && lag > loadAllowance*(maxLastingSlowdown-1)/(maxSlowdown-1)+s.getMaxNormalLag(slot):
		*period = slowdownPeriod{cmp.Or(period.firstTime, now), now}
	case isLoaded || lag <= (maxLastingSlowdown-1)*majorityDuration+s.getRoundTrip(slot):
		*period = slowdownPeriod{}
	}
}

// limitAllowance returns the part of a round's loadAllowance that the replica in slot gets.
func (s *attesterSet) limitAllowance(slot int, loadAllowance time.Duration) time.Duration {
	if period := s.slowdowns[slot]; period.lastTime-period.firstTime >= slowdownTimeout {
		return 0
	}
	return loadAllowance
}

// getTimeout returns the lag at which a decision stops waiting for a replica.
func (s *attesterSet) getTimeout(slot int) time.Duration {
	return s.attestationTimeout + allowedRoundTrips*s.getRoundTrip(slot)
}

// getOverdueTimeout returns the lag at which decisions stop waiting for an overdue replica.
func (s *attesterSet) getOverdueTimeout(slot int) time.Duration {
	return s.attestationTimeout/overdueTimeoutDivisor + allowedRoundTrips*s.getRoundTrip(slot)
}

// recordPendingLag gets the lag of an attestation that has not arrived.
func (s *attesterSet) recordPendingLag(slot int, lag time.Duration) {
	if lag >= s.getOverdueTimeout(slot) {
		s.attesters[slot].keepsUp = false
	}
}

// getLoadAllowance returns the lag that counts as none if the majority has answered after majorityDuration. It is zero
// for the duration that a group without a backlog needs.
func (s *attesterSet) getLoadAllowance(majorityDuration time.Duration) time.Duration {
	return (maxSlowdown - 1) * max(0, majorityDuration-s.attestationTimeout/10-s.majorityRoundTrip)
}

func (s *attesterSet) getMaxNormalLag(slot int) time.Duration {
	return s.getTimeout(slot) - s.attestationTimeout/2
}

// updateMembers forgets the lags of a replica that is down or catching up, so that it is awaited as soon as it is
// back. It lets a round trip grow only as far as the least recent lag confirms: periodic stalls can delay every
// status, but only distance delays every attestation.
func (s *attesterSet) updateMembers(describeMember func(slot int) Member, now time.Duration) {
	var members [platform.GroupSize]Member
	var roundTrips [platform.GroupSize]time.Duration
	for slot := range members {
		members[slot], roundTrips[slot] = describeMember(slot), noLag
		if members[slot].isHealthy() {
			roundTrips[slot] = members[slot].RoundTrip
		}
	}
	slices.Sort(roundTrips[:])
	majorityRoundTrip, isNewInterval := roundTrips[platform.Majority-1], now >= s.intervalEndTime
	s.majorityRoundTrip = majorityRoundTrip
	if isNewInterval {
		s.intervalEndTime = now + minLagInterval
	}
	for slot, member := range members {
		a := &s.attesters[slot]
		if !member.isHealthy() {
			s.slowdowns[slot] = slowdownPeriod{}
		}
		if !member.isHealthy() || a.sampleTime == 0 || now-a.sampleTime > lagTimeout {
			*a = attester{minLags: [2]time.Duration{noLag, noLag}}
		} else if isNewInterval {
			a.minLags = [2]time.Duration{noLag, a.minLags[0]}
		}
		member.RoundTrip = min(member.RoundTrip, max(a.RoundTrip, majorityRoundTrip+slices.Min(a.minLags[:])))
		if member.IsRoundTripUnknown {
			member.RoundTrip = maxAssumedRoundTrip
		}
		a.Member = member
		s.delays[slot].updateMember(member, now)
	}
}

// recordAttestation gets the lag of each attestation. hasTimedOut means that recordTimeout has already counted it.
func (s *attesterSet) recordAttestation(slot int, lag, now time.Duration, hasTimedOut bool) {
	a := &s.attesters[slot]
	a.minLags[0], s.attestationTimes[slot] = min(a.minLags[0], lag), now
	if !hasTimedOut {
		s.recordLag(slot, lag, now)
	} else if lag < s.getOverdueTimeout(slot) {
		a.keepsUp = true // The round trip has grown since the timeout.
	}
}

// recordLag never makes a replica overdue, because lag includes any stall of the leader.
func (s *attesterSet) recordLag(slot int, lag, now time.Duration) {
	a := &s.attesters[slot]
	a.averageLag += (min(lag, s.getTimeout(slot)) - a.averageLag) / lagSmoothing
	a.sampleTime, a.keepsUp = now, lag < s.getOverdueTimeout(slot)
	if a.isOverdue && lag >= s.getTimeout(slot) {
		a.backoffEndTime = now + a.backoff
	} else if lag <= s.getMaxNormalLag(slot) && now >= a.backoffEndTime {
		a.isOverdue = false
	}
}

func (s *attesterSet) recordTimeout(slot int, now time.Duration) {
	if a := &s.attesters[slot]; !a.isOverdue {
		if now-a.backoffEndTime > maxBackoff {
			a.backoff = 0
		}
		a.isOverdue, a.backoff = true, min(max(2*a.backoff, minBackoff), maxBackoff)
	}
	s.recordLag(slot, s.getTimeout(slot), now)
}

func (s *attesterSet) getAwaited() (awaited slotSet) {
	for slot := range s.attesters {
		if a := &s.attesters[slot]; a.isHealthy() && (!a.isOverdue || a.keepsUp) && a.averageLag <= s.getMaxNormalLag(slot) {
			awaited |= 1 << slot
		}
	}
	return awaited
}

// recordDecision keeps a replica in the list of the skipped ones if its attestation arrives just after the decision.
func (s *attesterSet) recordDecision(r *attestationRound, now time.Duration) {
	skipped := (r.timedOut | ^s.getAwaited()) &^ r.answered
	for slot := range s.attesters {
		if a := &s.attesters[slot]; skipped.containsSlot(slot) {
			a.wasSkipped, a.skipTime = true, now
		} else if now-a.skipTime >= minReportTime {
			a.wasSkipped = false
		}
	}
}

// SkipReasons is indexed by slot.
type SkipReasons [platform.GroupSize]SkipReason

// GetSkipReasons returns the reasons of ListSkippedReplicas without allocating.
func (c *Collector) GetSkipReasons() (reasons SkipReasons) {
	awaited, exclusion := c.attesters.getAwaited(), c.config.State.Exclusion
	for slot := range reasons {
		switch a := &c.attesters.attesters[slot]; {
		case !a.isHealthy():
			reasons[slot] = a.SkipReason
		case !awaited.containsSlot(slot) || a.wasSkipped:
			reasons[slot] = SkipSlow
		case exclusion != nil && int(exclusion.Slot) == slot:
			reasons[slot] = SkipExcluded
		}
	}
	return reasons
}

// ListSkippedReplicas returns the replicas whose attestations a recent or the next decision does not wait for.
func (c *Collector) ListSkippedReplicas() (list []SkippedReplica) {
	s := &c.attesters
	for slot, reason := range c.GetSkipReasons() {
		skipped := SkippedReplica{Slot: slot, Reason: reason, Detail: s.attesters[slot].SkipDetail}
		switch reason {
		case NotSkipped:
			continue
		case SkipSlow:
			skipped.Detail = fmt.Sprintf(
				"its attestations are more than %v behind the majority's, at a round trip of %v",
				s.getMaxNormalLag(slot).Round(time.Millisecond), s.getRoundTrip(slot).Round(100*time.Microsecond))
		case SkipExcluded:
			skipped.Detail = fmt.Sprintf("it was repeatedly the only dissenter on %d deployments",
				len(c.config.State.Exclusion.Deployments))
		}
		list = append(list, skipped)
	}
	return list
}

package attestation

import "time"

// maxAssumedRoundTrip is the round trip of a replica without an estimate, and the limit of a delaySeries.
const maxAssumedRoundTrip = 500 * time.Millisecond

// RoundTripSample is the round trip of one status of the leader.
type RoundTripSample struct{ SendTime, Duration time.Duration }

// delaySeries is an unbroken series of confirmations that were later than the replica's estimated round trip explains.
// The estimate follows a longer route only after a second, so the least of these delays counts as the round trip
// meanwhile. The delays of a replica that has only stalled fall as it catches up, and the next status limits the round
// trip of one that applies slowly.
type delaySeries struct{ startTime, lastTime, firstRoundTrip, roundTrip time.Duration }

// getRoundTrip returns the round trip for which the limits on the lag of the replica in slot allow.
func (s *attesterSet) getRoundTrip(slot int) time.Duration {
	return max(s.attesters[slot].RoundTrip, s.delays[slot].roundTrip)
}

// recordConfirmationLag gets the time by which the confirmation of a round's entry follows the majority's attestations.
func (s *attesterSet) recordConfirmationLag(slot int, lag, now time.Duration) {
	series, roundTrip := &s.delays[slot], min(s.majorityRoundTrip+lag, maxAssumedRoundTrip)
	switch {
	case lag == 0 || roundTrip <= s.attesters[slot].RoundTrip+s.attestationTimeout/overdueTimeoutDivisor:
		*series = delaySeries{}
	case series.startTime == 0:
		*series = delaySeries{now, now, roundTrip, roundTrip}
	case roundTrip < series.firstRoundTrip/2:
		series.lastTime, series.roundTrip = now, 0
	default:
		series.lastTime, series.roundTrip = now, min(series.roundTrip, roundTrip)
	}
}

func (d *delaySeries) updateMember(member Member, now time.Duration) {
	if !member.isHealthy() || now-d.lastTime > lagTimeout {
		*d = delaySeries{}
	} else if member.LatestSample.SendTime >= d.startTime {
		d.roundTrip = min(d.roundTrip, member.LatestSample.Duration)
	}
}

// RecordConfirmation notes that the replica in slot has applied the entry at index, or is still replaying.
func (c *Collector) RecordConfirmation(slot int, index uint64) {
	now := c.config.Loop.Now()
	c.confirmationTimes[slot] = now
	r := c.rounds[index]
	if r == nil || (r.confirmed | r.answered).containsSlot(slot) {
		return
	}
	r.confirmed |= 1 << slot
	var lag time.Duration
	if r.hasMajority() {
		lag = now - r.waitStartTime
	}
	c.attesters.recordConfirmationLag(slot, lag, now)
}

package attestation

import (
	"testing"
	"time"
)

func TestRoundTripGrowsOnlyAsFarAsTheLeastLag(t *testing.T) {
	const statusRoundTrip = 70 * time.Millisecond
	for _, minLag := range []time.Duration{0, statusRoundTrip} {
		s := attesterSet{attestationTimeout: testTimeout}
		s.updateMembers(func(int) Member { return Member{} }, time.Second)
		s.recordAttestation(1, minLag, time.Second, false)
		s.recordAttestation(1, statusRoundTrip, time.Second, false)
		members := map[int]Member{1: {RoundTrip: statusRoundTrip}}
		s.updateMembers(func(slot int) Member { return members[slot] }, time.Second)
		if actual, expected := s.getTimeout(1), testTimeout+allowedRoundTrips*minLag; actual != expected {
			t.Errorf("least lag %v: the timeout is %v, expected %v", minLag, actual, expected)
		}
	}
}

func TestBackoffDoublesAfterARepeatedTimeoutAndIsThenReset(t *testing.T) {
	s, now := attesterSet{attestationTimeout: testTimeout}, time.Second
	for _, test := range []struct{ healthyTime, expectedBackoff time.Duration }{
		{0, minBackoff}, {time.Second, 2 * minBackoff}, {2 * maxBackoff, minBackoff},
	} {
		now += test.healthyTime
		s.recordTimeout(1, now)
		timeoutTime := now
		for !s.getAwaited().containsSlot(1) && now < time.Minute {
			now += time.Millisecond
			s.recordAttestation(1, 0, now, false)
		}
		if backoff := now - timeoutTime; backoff != test.expectedBackoff {
			t.Errorf("after %v the backoff is %v, expected %v", test.healthyTime, backoff, test.expectedBackoff)
		}
	}
}

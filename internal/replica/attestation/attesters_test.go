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
		for s.attesters[1].isOverdue && now < time.Minute {
			now += time.Millisecond
			s.recordAttestation(1, 0, now, false)
		}
		if backoff := now - timeoutTime; backoff != test.expectedBackoff {
			t.Errorf("after %v the backoff is %v, expected %v", test.healthyTime, backoff, test.expectedBackoff)
		}
	}
}

func TestSeparateStallsAreNoLastingSlowdown(t *testing.T) {
	const quickDuration, loadedDuration = testTimeout / 20, testTimeout
	for _, test := range []struct{ quickLag, expectedAllowance time.Duration }{{quickDuration, time.Second}, {2 * quickDuration, 0}} {
		s := attesterSet{attestationTimeout: testTimeout}
		s.recordSlowdown(1, 2*loadedDuration, loadedDuration, time.Second)
		s.recordSlowdown(1, test.quickLag, quickDuration, 2*time.Second)
		s.recordSlowdown(1, 2*loadedDuration, loadedDuration, 3*time.Second)
		if allowance := s.limitAllowance(1, time.Second); allowance != test.expectedAllowance {
			t.Errorf("after a lag of %v between the stalls the allowance is %v, expected %v", test.quickLag, allowance, test.expectedAllowance)
		}
	}
}

func TestOverdueReplicaIsAwaitedOnlyWhileItKeepsUp(t *testing.T) {
	s, shortTimeout := attesterSet{attestationTimeout: testTimeout}, testTimeout/overdueTimeoutDivisor
	for index, step := range []struct {
		record    func()
		isAwaited bool
	}{
		{func() { s.recordTimeout(1, time.Second) }, false},
		{func() { s.recordAttestation(1, shortTimeout, time.Second, false) }, false},
		{func() { s.recordAttestation(1, shortTimeout-1, time.Second, false) }, true},
		{func() { s.recordPendingLag(1, shortTimeout-1) }, true},
		{func() { s.recordPendingLag(1, shortTimeout) }, false},
	} {
		step.record()
		if isAwaited := s.getAwaited().containsSlot(1); isAwaited != step.isAwaited {
			t.Errorf("after step %d isAwaited is %v, expected %v", index, isAwaited, step.isAwaited)
		}
	}
}

package streams

import (
	"testing"
	"time"
)

const tickInterval = 10 * time.Millisecond

// measureRecovery simulates a peer that acknowledges everything at once, except during an outage that begins
// after one second. It returns for how long the recovery is active.
func measureRecovery(outage time.Duration) (active time.Duration) {
	var recovery peerRecovery
	var lastSent, lastAcknowledged uint64
	for now := time.Duration(0); now < time.Minute; now += tickInterval {
		if now < time.Second || now >= time.Second+outage {
			lastAcknowledged = lastSent
		}
		lastSent++
		recovery.handleTick(now, lastAcknowledged, lastSent)
		if recovery.isActive {
			active += tickInterval
		}
	}
	return active
}

func TestRecoveryCoversInterruptionAndCatchUp(t *testing.T) {
	for outage, expected := range map[time.Duration]time.Duration{
		0:                   0,
		acknowledgmentDelay: 0,
		time.Second:         time.Second - interruptionThreshold + catchUpPeriod,
		30 * time.Second:    maxInterruption - interruptionThreshold + catchUpPeriod,
		time.Hour:           maxInterruption - interruptionThreshold,
	} {
		if active := measureRecovery(outage); (active - expected).Abs() > tickInterval {
			t.Errorf("after an outage of %v the recovery is active for %v, expected %v", outage, active, expected)
		}
	}
}

package streams

import "time"

// journal/background-budget.md explains these values.
const (
	// A group is interrupted while a chunk for it is unacknowledged after interruptionThreshold.
	interruptionThreshold = 2 * acknowledgmentDelay
	// A group needs about catchUpPeriod for the backlog of an election.
	catchUpPeriod = 2 * time.Second
	// A group that is interrupted for longer than maxInterruption is not expected back soon.
	maxInterruption = 2 * time.Second
)

// peerRecovery detects that another group is interrupted, as by an election, or works off the backlog of that.
type peerRecovery struct {
	isActive bool
	// sampleSequence was the last chunk of the outbox at sampleTime.
	sampleSequence uint64
	sampleTime     time.Duration
	// catchUpEndTime is catchUpPeriod after the end of the last interruption.
	catchUpEndTime time.Duration
}

// HandleTick times the acknowledgment of one chunk after another.
func (r *peerRecovery) handleTick(now time.Duration, lastAcknowledged, lastSent uint64) {
	age := now - r.sampleTime
	if lastAcknowledged >= r.sampleSequence {
		if age > interruptionThreshold {
			r.catchUpEndTime = now + catchUpPeriod
		}
		r.sampleSequence, r.sampleTime = lastSent, now
	}
	r.isActive = now < r.catchUpEndTime || (age > interruptionThreshold && age < maxInterruption)
}

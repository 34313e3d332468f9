package routing

import (
	"sync/atomic"
	"time"
)

// A node has a pool for the requests of all groups. The calls that wait for a failed group may fill only a part of it.
const (
	// minOutageDuration outlasts the redirection to a known leader.
	minOutageDuration = 200 * time.Millisecond
	// The limits are for all groups together. Each may have minWaitingCalls regardless, so that its recovery is noticed.
	maxWaitingCalls, maxWaitingLongPolls, minWaitingCalls = 4096, 16384, 64
	// maxLongPollRetryFactor times Config.RetryTimeout ends the retries of a long poll whose group has a leader.
	maxLongPollRetryFactor = 4
)

// waitingCounts counts the calls that wait for a failed group.
type waitingCounts struct{ calls, longPolls atomic.Int64 }

// outage tracks the failures of one group.
type outage struct {
	// startTime is that of the first failure since the last answer of a leader to a call or a probe, or nil.
	startTime atomic.Pointer[time.Time]
	waiting   waitingCounts
}

func (o *outage) recordAttempt(isFailure bool) {
	if isFailure {
		o.startTime.CompareAndSwap(nil, new(time.Now()))
	} else if o.startTime.Load() != nil {
		o.startTime.Store(nil)
	}
}

func (o *outage) hasLasted(duration time.Duration) bool {
	startTime := o.startTime.Load()
	return startTime != nil && time.Since(*startTime) >= duration
}

func (o *outage) isActive() bool { return o.hasLasted(minOutageDuration) }

// hasRetryTimedOut reports whether current, which has been failing for duration, has reached Config.RetryTimeout. Thousands of
// long polls can take longer than that to follow a new leader, so theirs counts from the start of the group's outage.
func (r *Router) hasRetryTimedOut(current call, duration time.Duration, isNodeFailure bool) bool {
	timeout := r.config.RetryTimeout
	if timeout == 0 || duration < timeout {
		return false
	}
	return !current.isLongPoll || !isNodeFailure || r.config.LocalOnly || duration >= maxLongPollRetryFactor*timeout ||
		r.table.Load().groups[current.group].outage.hasLasted(timeout)
}

func (o *outage) getWaitingCount(current call) *atomic.Int64 {
	if current.isLongPoll {
		return &o.waiting.longPolls
	}
	return &o.waiting.calls
}

// countWaitingCall counts current until release is called. release is nil if the group is not known to have failed, or if
// the call must fail instead of waiting. A long poll that hasBegun always waits: it would hold its part of the pool without
// the outage too.
func (r *Router) countWaitingCall(current call, hasBegun bool) (release func(), mayWait bool) {
	if r.config.RetryTimeout == 0 || r.config.LocalOnly {
		return nil, true
	}
	groups := r.table.Load().groups
	if !groups[current.group].outage.isActive() {
		return nil, true
	}
	groupCount, totalCount, maxCount := groups[current.group].outage.getWaitingCount(current), int64(0), int64(maxWaitingCalls)
	for _, other := range groups {
		if other.outage.isActive() { // A long poll stays counted after its group's recovery.
			totalCount += other.outage.getWaitingCount(current).Load()
		}
	}
	if current.isLongPoll {
		maxCount = maxWaitingLongPolls
	}
	if totalCount >= maxCount && groupCount.Load() >= minWaitingCalls && !(current.isLongPoll && hasBegun) {
		return nil, false
	}
	groupCount.Add(1)
	return func() { groupCount.Add(-1) }, true
}

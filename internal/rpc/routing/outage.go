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
)

// waitingCounts counts the calls that wait for a failed group.
type waitingCounts struct{ calls, longPolls atomic.Int64 }

// outage tracks the failures of one group.
type outage struct {
	// startTime is that of the first failure since the last answer, or nil.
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

func (o *outage) isActive() bool {
	startTime := o.startTime.Load()
	return startTime != nil && time.Since(*startTime) >= minOutageDuration
}

// countWaitingCall counts current until release is called. release is nil if the group is not known to have failed, or if
// the call must fail instead of waiting.
func (r *Router) countWaitingCall(current call) (release func(), mayWait bool) {
	if r.config.RetryTimeout == 0 || r.config.LocalOnly {
		return nil, true
	}
	outage := &r.table.Load().groups[current.group].outage
	if !outage.isActive() {
		return nil, true
	}
	totalCount, groupCount, maxCount := &r.waiting.calls, &outage.waiting.calls, int64(maxWaitingCalls)
	if current.isLongPoll {
		totalCount, groupCount, maxCount = &r.waiting.longPolls, &outage.waiting.longPolls, maxWaitingLongPolls
	}
	if totalCount.Load() >= maxCount && groupCount.Load() >= minWaitingCalls {
		return nil, false
	}
	totalCount.Add(1)
	groupCount.Add(1)
	return func() {
		totalCount.Add(-1)
		groupCount.Add(-1)
	}, true
}

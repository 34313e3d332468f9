package replica

import (
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// minCurrentPeriod is for how long a peer must have kept up with the log before it is offered the leadership.
const minCurrentPeriod = time.Second

// lagTracker tells which peers could serve at once as the leader. Raft compares only the logs, which a returning replica
// receives long before it has applied them.
//
// A peer keeps up if it has applied what this replica had applied one tick before the status that the peer echoes. That
// depends neither on the rate of the entries nor on the round trip.
type lagTracker struct {
	// ticks covers statusTimeout, the oldest first.
	ticks []appliedSample
	// lagTimes holds the last tick at which each peer has not kept up.
	lagTimes [platform.GroupSize]time.Duration
}

type appliedSample struct {
	time  time.Duration
	index uint64
}

func (t *lagTracker) recordTick(now time.Duration, appliedIndex uint64, statuses *peerStatuses) {
	t.ticks = append(getLastElements(t.ticks, int(statusTimeout/statusInterval)), appliedSample{now, appliedIndex})
	for slot := range t.lagTimes {
		status := statuses.getStatus(slot)
		requiredIndex, isKnown := t.findAppliedIndex(time.Duration(status.GetEchoedMonotonicTime()) - statusInterval/2)
		if status.GetEchoedMonotonicTime() == 0 || !isKnown || status.GetAppliedIndex() < requiredIndex {
			t.lagTimes[slot] = now
		}
	}
}

// findAppliedIndex returns the index of the last tick up to maxTime.
func (t *lagTracker) findAppliedIndex(maxTime time.Duration) (index uint64, isKnown bool) {
	for _, tick := range t.ticks {
		if tick.time <= maxTime {
			index, isKnown = tick.index, true
		}
	}
	return index, isKnown
}

func (t *lagTracker) hasCaughtUp(slot int, now time.Duration) bool {
	return now-t.lagTimes[slot] >= minCurrentPeriod
}

package client

import (
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// journal/client-windows.md explains these values.
const (
	minWindowSize = 4
	// minRotationSize is the minimum for request.ScopeWrite. Each of those writes has to be tried in turn.
	minRotationSize = 256
	// windowIncrement is the growth in a round trip without a refusal.
	windowIncrement = 128
	// maxGrowthRatio keeps the small windows of many clients from overshooting together.
	maxGrowthRatio = 0.5
	// batchesPerWindow keeps the group busy. A batch is answered as a whole, so a single one would leave gaps.
	batchesPerWindow = 4
	// A group that serves no write gets one batch of probeBatchSize after each pause, or after probeInterval without an answer.
	probeBatchSize = 256
	probeInterval  = 100 * time.Millisecond
)

// refusalWindow limits the writes in flight in one scope, from a refusal until the scope has no backlog. The Python and
// TypeScript clients have the same rule.
type refusalWindow struct {
	// size is 0 while there is no limit.
	size float64
	// refusal is the latest failure, if that was a refusal and the limit is still in effect.
	refusal       *request.Error
	inFlightCount int
	// resumeTime is the end of the pause after a failed attempt.
	resumeTime time.Time
	// round counts the failures that were the first of their round trip.
	round   int
	backoff routing.Backoff
	// isProbing is set while the group serves no write. Repeating the whole backlog would slow the other groups' writes.
	isProbing bool
	// hasFollowedHint is set if the latest failure named the leader, and so had no pause. The next one always has.
	hasFollowedHint bool
}

func (w *refusalWindow) getFreeCount() int {
	if w.size == 0 {
		return math.MaxInt
	}
	return int(w.size) - w.inFlightCount
}

func (w *refusalWindow) getMaxBatchSize() int {
	size := maxBatchSize
	if w.isProbing {
		size = probeBatchSize
	}
	if w.size == 0 {
		return size
	}
	return min(int(w.size)/batchesPerWindow, size)
}

func (w *refusalWindow) recordSend(now time.Time) {
	if w.isProbing {
		w.resumeTime = now.Add(probeInterval)
	}
}

// updateProbing precedes the failures of a batch. isServed means that the group has accepted or refused one of its writes.
func (w *refusalWindow) updateProbing(isServed bool) {
	if w.isProbing && isServed {
		w.resumeTime = time.Time{}
	}
	w.isProbing = !isServed
}

func (w *refusalWindow) recordAcceptance(writeCount int, hasBacklog bool) {
	w.backoff, w.hasFollowedHint = routing.Backoff{}, false
	if hasBacklog && w.size > 0 {
		w.size += float64(writeCount) * min(maxGrowthRatio, windowIncrement/w.size)
	} else {
		w.size, w.refusal = 0, nil
	}
}

// recordFailure pauses the scope, and halves its window if err is a refusal. The failed batch left in round, and must
// still count as in flight. Batches that were in flight together count once. priorInFlightCount writes of the scope
// have left under another window.
func (w *refusalWindow) recordFailure(err *request.Error, round, priorInFlightCount int, now time.Time) {
	if round != w.round {
		return
	}
	w.round++
	w.hasFollowedHint = !w.hasFollowedHint && err.Code == request.NotLeader && err.LeaderSlot != nil
	if w.hasFollowedHint {
		w.resumeTime, w.refusal = now, nil
		return
	}
	w.resumeTime, w.refusal = now.Add(w.backoff.RecordFailure(rpc.ToAPIError(err))), nil
	if err.Code == request.Overloaded {
		w.size, w.refusal = max(float64(priorInFlightCount+w.inFlightCount+min(w.getFreeCount(), 0))/2, minWindowSize), err
		if err.Scope == request.ScopeWrite {
			w.size = max(w.size, minRotationSize)
		}
	}
}

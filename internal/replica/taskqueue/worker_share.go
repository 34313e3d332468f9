package taskqueue

import (
	"time"
)

// Each replica repeats a task, and a low priority does not keep it from slowing the other hardware thread of its core.
// A very expensive program beside busy cheap ones therefore gets a number of workers that grows while the group keeps up
// with its work, and halves otherwise. Below one worker, a pause follows each batch.

const (
	minWorkerShare = 0.25
	// workerShareGrowth is in workers per second with a running batch.
	workerShareGrowth = 0.5
	// The share applies while the cheap programs finish minCheapTasks in each loadedPeriod.
	minCheapTasks = 2048
	loadedPeriod  = time.Second
)

// workerShare limits the batches of one lane.
type workerShare struct {
	// surplus is the number of workers beyond minWorkerShare.
	surplus    float64
	resumeTime time.Duration
}

func (s *workerShare) getWorkerCount() float64 { return minWorkerShare + s.surplus }

func (q *Queue) sampleLoad() {
	if q.config.GetLoad == nil {
		return
	}
	now := q.config.Loop.Now()
	if q.cheapTaskCount >= minCheapTasks {
		q.loadedEndTime = now + loadedPeriod
	}
	if q.cheapTaskCount >= minCheapTasks || now-q.countTime >= loadedPeriod {
		q.cheapTaskCount, q.countTime = 0, now
	}
	if q.config.GetLoad() >= 1 {
		q.saturationTime = now
	}
}

func (q *Queue) isShareLimited(p *program) bool {
	return p.isVeryExpensive() && q.config.Loop.Now() < q.loadedEndTime
}

// getMaxBatchCount returns the number of batches that the lane of p runs at once.
func (q *Queue) getMaxBatchCount(p *program) int {
	if q.isShareLimited(p) {
		return max(1, int(p.lane.share.getWorkerCount()))
	}
	return maxExpensiveBatches
}

// mayStartBatch relies on the ticks of a leader for the Flush that follows a pause.
func (q *Queue) mayStartBatch(l *lane) bool {
	switch {
	case l.owner == nil:
		return l.runningCount < maxRunningBatches
	case l.isProbing:
		return false
	case l.owner.isNew:
		return l.runningCount < maxNewBatches
	case q.isShareLimited(l.owner) && q.config.Loop.Now() < l.share.resumeTime:
		return false
	}
	return l.runningCount < q.getMaxBatchCount(l.owner)
}

// adaptShare is called for each batch of l that has run since startTime.
func (q *Queue) adaptShare(l *lane, startTime time.Duration) {
	share, now := &l.share, q.config.Loop.Now()
	if !q.isShareLimited(l.owner) {
		*share = workerShare{}
		return
	}
	count := share.getWorkerCount()
	if q.saturationTime >= min(startTime, l.lastEndTime) {
		count /= 2
	} else {
		count += workerShareGrowth * (now - max(startTime, l.lastEndTime)).Seconds()
	}
	count = min(max(count, minWorkerShare), maxExpensiveBatches)
	share.surplus, l.lastEndTime = count-minWorkerShare, now
	share.resumeTime = now + time.Duration(float64(now-startTime)*max(0, 1/count-1))
}

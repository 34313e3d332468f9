package fetches

import (
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

const (
	// maxResumedPerTick jobs of each endpoint stop waiting for space in one tick, since the first replies may use it up.
	maxResumedPerTick = 64
	// A fetch is small work while about the last meanReplyCount replies of its endpoint have maxSmallReplyBytes on average.
	maxSmallReplyBytes = 1 << 10
	meanReplyCount     = 64
)

// DiskGate tells for which replies the disks have room. *admission.LoadMeter implements it.
type DiskGate interface {
	GetMaxReplyCount() int
	GetMinFetchPriority() int
	// AdmitsFetch counts the fetch if it returns true.
	AdmitsFetch(priority int) bool
}

// getPriority counts the whole row, because a fetch can be all that a large input or request needs in order to be freed. The first fetch
// of a stage that has received nothing is no small work, or a loop of such stages would use up the reserve.
func (j *Job) getPriority() int {
	if j.FollowsSmallInput && j.queue.meanReplyBytes <= maxSmallReplyBytes {
		return engine.EndPriority
	}
	return engine.GetRecordPriority(j.Transaction.RowBytes)
}

func (q *endpointQueue) recordReply(byteCount int) {
	q.meanReplyBytes += (float64(byteCount) - q.meanReplyBytes) / meanReplyCount
}

// awaitSpace takes job out of the order of its endpoint, so that those of a higher priority can pass it.
func (f *Scheduler) awaitSpace(job *Job) {
	queue, priority := job.queue, job.getPriority()
	for len(queue.awaitingSpace) <= priority {
		queue.awaitingSpace = append(queue.awaitingSpace, fifo.Queue[*Job]{})
	}
	f.compactJob(job)
	queue.awaitingSpace[priority].Push(job)
}

func (q *endpointQueue) countAwaitingSpace() (jobCount int) {
	for priority := range q.awaitingSpace {
		jobCount += q.awaitingSpace[priority].Len()
	}
	return jobCount
}

func (f *Scheduler) resumeJobsWithSpace() {
	minPriority := f.Disks.GetMinFetchPriority()
	for _, queue := range f.endpoints {
		remainingCount := maxResumedPerTick
		for priority := len(queue.awaitingSpace) - 1; priority >= 0; priority-- {
			jobs := &queue.awaitingSpace[priority]
			for ; priority >= minPriority && remainingCount > 0 && jobs.Len() > 0; remainingCount-- {
				queue.backlog.Push(jobs.Pop())
			}
			f.removeEndedJobsFrom(jobs)
		}
	}
}

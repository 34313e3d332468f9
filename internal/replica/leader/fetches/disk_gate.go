package fetches

import (
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

// maxResumedPerTick jobs of each endpoint stop waiting for space in one tick, since the first replies may use it up.
const maxResumedPerTick = 64

// DiskGate tells for which replies the disks have room. *admission.LoadMeter implements it.
type DiskGate interface {
	GetMaxReplyCount() int
	GetMinFetchPriority() int
	// AdmitsFetch counts the fetch if it returns true.
	AdmitsFetch(priority int) bool
}

func (j *Job) getPriority() int { return engine.GetRecordPriority(j.Transaction.RecordBytes) }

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

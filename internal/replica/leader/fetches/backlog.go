package fetches

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/phases"
)

// maxBlockingCount bounds the work of one call of blockJobs, and its updates that are not applied yet.
const maxBlockingCount = 2048

// maxSlotWait is the wait of a new request from which its endpoint counts as saturated.
const maxSlotWait = time.Second

func (f *Scheduler) queueFreshJob(job *Job) {
	f.Proposals.Phases.BeginPhase(job.Transaction.Number, phases.FetchQueue)
	job.queueTime = f.Loop.Now()
	job.queue.fresh.Push(job)
}

// deferFreshJobs takes the new requests that have found no slot. Behind a short queue they stay ordinary work, and slow
// down the background work that adds to it. Behind a lasting one they become background work themselves.
func (q *endpointQueue) deferFreshJobs(now time.Duration) {
	if q.fresh.Len() == 0 {
		return
	}
	q.isSaturated = q.isSaturated && q.backlog.Len() > 0 || now-q.fresh.Peek().queueTime >= maxSlotWait
	for (q.isSaturated || q.gate.isBreakerOpen()) && q.fresh.Len() > 0 {
		q.backlog.Push(q.fresh.Pop())
	}
}

// CountQueuedRequests returns the number of new requests that wait for a slot of an endpoint that is not saturated.
func (f *Scheduler) CountQueuedRequests() (requestCount int) {
	for _, queue := range f.endpoints {
		requestCount += queue.fresh.Len()
	}
	return requestCount
}

// jobBacklog holds the jobs that wait for an endpoint's gate, without timers or claims.
type jobBacklog struct {
	// blocked and newestBlocked have waited behind an open breaker, and Apply counts them as blocked. They precede unblocked.
	blocked, unblocked fifo.Queue[*Job]
	// newestBlocked, unless nil, has had no attempt. It is every other probe, because the oldest jobs may all fail for a
	// cause of their own.
	newestBlocked *Job
	newestIsNext  bool
}

// Len returns the number of jobs.
func (b *jobBacklog) Len() int {
	if b.newestBlocked != nil {
		return b.blocked.Len() + b.unblocked.Len() + 1
	}
	return b.blocked.Len() + b.unblocked.Len()
}

// Push appends job.
func (b *jobBacklog) Push(job *Job) { b.unblocked.Push(job) }

// Pop requires a job.
func (b *jobBacklog) Pop() (job *Job) {
	b.newestIsNext = !b.newestIsNext
	switch {
	case b.newestBlocked != nil && (b.newestIsNext || b.blocked.Len() == 0):
		job, b.newestBlocked = b.newestBlocked, nil
		return job
	case b.blocked.Len() > 0:
		return b.blocked.Pop()
	}
	return b.unblocked.Pop()
}

func (b *jobBacklog) addBlockedJob(job *Job) {
	if job.retry == nil {
		job, b.newestBlocked = b.newestBlocked, job
	}
	if job != nil {
		b.blocked.Push(job)
	}
}

// blockJobs keeps a cancellation from waiting for the jobs behind an open breaker. A request with effects is blocked
// because it has no claim, and a read-only one once a failure is logged.
func (f *Scheduler) blockJobs(queue *endpointQueue) {
	for range min(queue.backlog.unblocked.Len(), maxBlockingCount-queue.blockingCount) {
		job := queue.backlog.unblocked.Pop()
		if !job.IsReadOnly || job.HasFailed || job.isOperationEnded {
			queue.backlog.addBlockedJob(job)
			continue
		}
		queue.blockingCount++
		f.proposeUpdate(job, &enginepb.FetchUpdate{}, func(job *Job) {
			job.queue.blockingCount--
			job.queue.backlog.addBlockedJob(job)
		})
	}
}

// removeEndedJobs drops the ended jobs of each backlog in which they are the majority. They would otherwise keep
// their memory until the endpoint has a free slot for each.
func (f *Scheduler) removeEndedJobs() {
	for _, queue := range f.endpoints {
		f.removeEndedJobsFrom(&queue.backlog.blocked)
		f.removeEndedJobsFrom(&queue.backlog.unblocked)
	}
}

func (f *Scheduler) removeEndedJobsFrom(jobs *fifo.Queue[*Job]) {
	if jobs.Len() <= 2*f.jobs.Len() {
		return
	}
	for range jobs.Len() {
		if job := jobs.Pop(); job.isOperationEnded {
			f.endJob(job)
		} else {
			jobs.Push(job)
		}
	}
}

package fetches

import "github.com/gendry-freight/reprise/internal/platform"

// maxUnreleasedCount bounds the claims of one endpoint that wait for the archive without taking a slot.
const maxUnreleasedCount = 4096

// isArchiveCurrent reports whether the group has no archive, or has recently found it unsealed.
func (f *Scheduler) isArchiveCurrent() bool { return !f.State.HasArchive() || f.ArchiveLease.IsValid() }

// isUnreleased reports whether a restore could lack the claim of job, and not know that.
func (f *Scheduler) isUnreleased(job *Job) bool {
	return f.State.HasArchive() && job.index > f.releasedIndex
}

// ReleaseClaims permits the requests whose claims are in the entries up to index.
func (f *Scheduler) ReleaseClaims(index uint64) {
	f.releasedIndex = max(f.releasedIndex, index)
	f.resumeArchivedJobs()
}

// resumeArchivedJobs also ends the waits for a failed archive, because a claim delays a cancellation and a shutdown.
func (f *Scheduler) resumeArchivedJobs() {
	for _, queue := range f.endpoints {
		for queue.unreleased.Len() > 0 && (!f.isUnreleased(queue.unreleased.Peek()) || !f.isArchiveCurrent()) {
			queue.claimed.Push(queue.unreleased.Pop())
		}
		for queue.unclaimable.Len() > 0 && f.isArchiveCurrent() {
			queue.backlog.Push(queue.unclaimable.Pop())
		}
		for queue.unresumed.Len() > 0 && !f.State.AwaitsResumption {
			queue.backlog.Push(queue.unresumed.Pop())
		}
	}
}

// countSlotUsers leaves out the claims that wait for the archive, whose latency would otherwise limit the endpoint's rate.
// It does not for an endpoint that is not idempotent, because a crash leaves each of its claims in doubt, or that has
// recently failed.
func (q *endpointQueue) countSlotUsers(endpoint *platform.Endpoint) int {
	count := q.getStartedCount() + q.countInheritedSlots()
	if !endpoint.Idempotent || q.gate.window < endpoint.MaxConcurrency {
		return count
	}
	return count - min(q.unreleased.Len(), maxUnreleasedCount)
}

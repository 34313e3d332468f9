package leader

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// The first reply with an invalid signature is kept, and verified again whenever the endpoint's keys have changed.
// An idempotent endpoint also gets the request again, because the wrong key may be the service's own. Only a valid
// reply, an operator, the fetch's timeout or the end of the transaction ends the wait.

func (j *fetchJob) hasUnverifiedReply() bool { return j.retry != nil && j.retry.unverifiedReply != nil }

// keepReply takes the value of Endpoint.PublicKeys that reply does not match, or "" if that is unknown.
func (f *fetchScheduler) keepReply(job *fetchJob, reply platform.FetchResult, checkedKeys string) {
	retry := f.ensureRetry(job)
	retry.unverifiedReply, retry.checkedKeys = &reply, checkedKeys
	job.queue.unverifiedCount++
}

func (f *fetchScheduler) verifyReply(job *fetchJob, request platform.FetchRequest, endpoint *platform.Endpoint) {
	job.retry.checkedKeys = endpoint.PublicKeys
	job.queue.usedSlotCount++
	f.fetcher.VerifyReply(request, *job.retry.unverifiedReply, func(result platform.FetchResult) {
		if f.term.hasEnded() {
			return
		}
		job.queue.usedSlotCount--
		if result.Status == platform.FetchReplied {
			job.queue.faults[EndpointSignatureInvalid].count = 0
			f.proposeReply(job, result)
			return
		}
		f.recordFault(job.queue, EndpointSignatureInvalid, result.Detail)
		f.recordFailure(job, result)
		f.logAndPostponeJob(job, &enginepb.FetchUpdate{})
	})
}

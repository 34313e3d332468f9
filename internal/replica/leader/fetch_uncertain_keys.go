package leader

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const uncertainKeyDetail = "the cluster was restored from a backup, and the request may have been sent under another " +
	"idempotency key after that backup"

const (
	policySend    = enginepb.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_SEND
	policyUnknown = enginepb.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_UNKNOWN
)

// applyRequestPolicy postpones a held job until the operator decides, because an unknown outcome is final.
func (f *fetchScheduler) applyRequestPolicy(job *fetchJob) {
	switch f.state.GetRequestPolicy(job.Endpoint) {
	case policyUnknown:
		f.proposeUnknownOutcome(job, uncertainKeyDetail)
	case policySend:
		if job.retry != nil && job.retry.awaitsDecision {
			job.retry.awaitsDecision = false
			job.queue.heldCount--
		}
		f.proposeClaim(job) // The claim ends the hold, and starts the timeout.
	default:
		if retry := f.ensureRetry(job); !retry.awaitsDecision {
			retry.awaitsDecision = true
			job.queue.heldCount++
		}
		f.retryFetch(job, platform.FetchResult{
			Status: platform.FetchNotSent, Detail: uncertainKeyDetail + "; see 'reprise restore status'",
		})
	}
}

// countHeldRequests counts the jobs that wait for the operator.
func (f *fetchScheduler) countHeldRequests() (count int) {
	for _, queue := range f.endpoints {
		if policy := f.state.GetRequestPolicy(queue.name); policy != policySend && policy != policyUnknown {
			count += queue.heldCount
		}
	}
	return count
}

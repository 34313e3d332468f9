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
		job.clearAwaitsDecision()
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

func (j *fetchJob) clearAwaitsDecision() {
	if j.retry != nil && j.retry.awaitsDecision {
		j.retry.awaitsDecision = false
		j.queue.heldCount--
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

// CountHeldRequests is Report.HeldRequestCount after all applied entries.
func (l *Leader) CountHeldRequests(done func(count int)) {
	callScheduler(l, func(s *scheduler, answer func(int)) { answer(s.fetches.countHeldRequests()) }, done)
}

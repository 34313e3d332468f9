package leader

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const uncertainKeyDetail = "the cluster was restored from a backup, and the request may have been sent under another " +
	"idempotency key after that backup"

func (f *fetchScheduler) permitsUncertainKeys() bool {
	return f.state.Restoration.GetUncertainKeyPolicy() == enginepb.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_SEND
}

// withholdRequest postpones a job with an uncertain key until the operator decides, because an unknown outcome is final.
func (f *fetchScheduler) withholdRequest(job *fetchJob) {
	if f.state.Restoration.GetUncertainKeyPolicy() == enginepb.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_UNKNOWN {
		f.proposeUnknownOutcome(job, uncertainKeyDetail)
		return
	}
	if retry := f.ensureRetry(job); !retry.wasHeld {
		retry.wasHeld = true
		f.heldCount++
	}
	f.retryFetch(job, platform.FetchResult{
		Status: platform.FetchNotSent, Detail: uncertainKeyDetail + "; see 'reprise restore status'",
	})
}

// countHeldRequests counts the jobs that wait for the operator.
func (f *fetchScheduler) countHeldRequests() int {
	if f.state.Restoration.GetUncertainKeyPolicy() != enginepb.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_UNSPECIFIED {
		return 0
	}
	return f.heldCount
}

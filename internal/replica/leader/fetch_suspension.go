package leader

import (
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// jobSuspension is the part of a fetchJob that serves rule 1 of the cancellationGate.
type jobSuspension struct {
	// maxEndTime is zero until the job is suspended under format version 3.
	maxEndTime time.Duration
	// isQueued is set while the job is in fetchScheduler.suspendedJobs.
	isQueued bool
	// isExemptionProposed is set once the job is in Entry.exempt_fetches.
	isExemptionProposed bool
	// checkedAttemptCount is the FetchFailure.AttemptCount after which the gate has permitted a retry.
	checkedAttemptCount uint32
	// hasUncheckedInheritedFailure is set if an earlier leader has logged a RetryTime, until the gate permits a retry.
	hasUncheckedInheritedFailure bool
}

// isExempt reports whether job may be sent to an idempotent endpoint while a cancellation waits.
func (f *fetchScheduler) isExempt(job *fetchJob) bool {
	return job.IsExemptFromSuspension || job.suspension.isExemptionProposed
}

// isSuspended reports whether a waiting cancellation delays the request of job.
func (f *fetchScheduler) isSuspended(job *fetchJob, endpoint *platform.Endpoint) bool {
	now := f.loop.Now()
	if job.ownsClaim || job.IsCancellationDisabled || now >= f.suspendedClaims[job.Transaction.ID] ||
		endpoint.Idempotent && f.isExempt(job) {
		return false
	}
	return true
}

// isSuspendedIndefinitely reports whether a logged cancellation request suspends job, whose endpoint is idempotent.
func (f *fetchScheduler) isSuspendedIndefinitely(job *fetchJob) bool {
	return f.suspendedClaims[job.Transaction.ID] == math.MaxInt64 && !job.IsCancellationDisabled && !f.isExempt(job)
}

func (f *fetchScheduler) queueSuspensionCheck(job *fetchJob) {
	if !job.suspension.isQueued {
		job.suspension.isQueued = true
		f.suspendedJobs.Push(job)
	}
}

// checkSuspendedJobs ends the suspension of the jobs whose transaction has disabled cancellation since their creation.
func (g *cancellationGate) checkSuspendedJobs() {
	var jobs []*fetchJob
	var numbers []uint64
	for queue := &g.fetches.suspendedJobs; queue.Len() > 0 && len(jobs) < cancellationChecksPerTick; {
		job := queue.Pop()
		jobs, numbers = append(jobs, job), append(numbers, job.Transaction.Number)
	}
	if len(jobs) == 0 {
		return
	}
	queryState(g.link, func(copier *stateview.Copier) []bool {
		isDisabled := make([]bool, len(numbers))
		for i, number := range numbers {
			t := copier.GetState().FindTransaction(number)
			isDisabled[i] = t != nil && t.CancellationDisabled
		}
		return isDisabled
	}, func(isDisabled []bool) {
		for i, job := range jobs {
			job.suspension.isQueued, job.IsCancellationDisabled = false, job.IsCancellationDisabled || isDisabled[i]
		}
	})
}

// needsRetryCheck reports whether the retry of job, which is not suspended, needs the permission of the gate.
func (f *fetchScheduler) needsRetryCheck(job *fetchJob) bool {
	hasUncheckedFailure := job.isSent && job.retry != nil && job.retry.failure.AttemptCount != job.suspension.checkedAttemptCount
	return (hasUncheckedFailure || job.suspension.hasUncheckedInheritedFailure) &&
		!job.ownsClaim && f.loop.Now() < f.suspendedClaims[job.Transaction.ID]
}

func (g *cancellationGate) queueRetryChecks() {
	for queue := &g.fetches.uncheckedRetries; queue.Len() > 0; {
		job := queue.Pop()
		g.unchecked = append(g.unchecked, &gatedCancellation{id: job.Transaction.ID, failedJob: job})
	}
}

// continueRetry completes the cancellation of t instead of the retry of job, unless it waits for other work. A mere
// suspension of the retry could decide a race, because Apply treats the fetch as exempt.
func (g *cancellationGate) continueRetry(job *fetchJob, t *cancellationTarget) {
	switch r := g.requests.byID[job.Transaction.ID]; {
	case t.number != 0 && (r == nil || r.isCompletionProposed): // The cancellation is proposed, or about to be checked.
		g.fetches.suspendJob(job)
	case t.number != 0 && !g.state.Restoration.GetHoldsTimers() && g.checkTarget(t):
		r.isCompletionProposed = true
		g.completeRequest(r.id)
		g.fetches.suspendJob(job)
	default:
		job.suspension.checkedAttemptCount = job.retry.failure.AttemptCount
		job.suspension.hasUncheckedInheritedFailure = false
		job.queue.backlog.Push(job)
	}
}

package fetches

import (
	"cmp"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	firstRetryDelay = 20 * time.Millisecond
	maxRetryDelay   = 5 * time.Second
	// assumedKeyRetention applies to an endpoint without a key_retention.
	assumedKeyRetention = 24 * time.Hour
)

// fetchRetry is the state of a job that has had to wait. Its times are those of the loop.
type fetchRetry struct {
	failure Failure
	// loggedAttemptCount is the part of failure.AttemptCount that earlier commands have reported.
	loggedAttemptCount uint32
	// delay doubles with each wait.
	delay time.Duration
	// startTime is the beginning of the first wait. No attempt starts before earliestTime.
	startTime, earliestTime time.Duration
	// firstConflictTime is zero until an attempt has got the status 409.
	firstConflictTime time.Duration
	// isStalled is set while the service refuses or defers a job that has waited for minOutageDuration.
	isStalled bool
	// hasFailed is not set by a revocation, or by a failure that may be that of a shared connection.
	hasFailed bool
	// isRefused is set if the last attempt has got a temporary refusal, or a reply that defers the result.
	isRefused bool
	// unverifiedReply, unless nil, does not match the value checkedKeys of Endpoint.PublicKeys.
	unverifiedReply *platform.FetchResult
	checkedKeys     string
}

// Failure is the last of AttemptCount failed attempts of one fetch.
type Failure struct {
	AttemptCount uint32
	// HTTPStatus is zero unless it is the cause. Detail is then platform.FetchResult.Detail.
	HTTPStatus int32
	Detail     string
	// Time is the time of the last log entry before the failure.
	Time int64
}

// Progress is what this Leader knows about a pending fetch. The counts cover the whole endpoint.
type Progress struct {
	// IdempotencyKey and Attempt are left to the caller, who has the transaction.
	IdempotencyKey, Attempt    string
	Failure                    Failure
	InFlightCount, QueuedCount int
	IsBreakerOpen              bool
}

// GetProgress returns the zero value if key has no job.
func (f *Scheduler) GetProgress(key stateview.FetchKey) (progress Progress) {
	job := f.findJob(key)
	if job == nil {
		return progress
	}
	queue := job.queue
	progress.InFlightCount, progress.QueuedCount = queue.getStartedCount(), queue.fresh.Len()+queue.backlog.Len()+queue.blockingCount+queue.countAwaitingSpace()
	progress.IsBreakerOpen = queue.gate.isBreakerOpen()
	if job.retry != nil {
		progress.Failure = job.retry.failure
	}
	return progress
}

func (f *Scheduler) ensureRetry(job *Job) *fetchRetry {
	if job.retry == nil {
		f.compactJob(job)
		job.retry = &fetchRetry{delay: firstRetryDelay, startTime: f.Loop.Now()}
	}
	return job.retry
}

func (f *Scheduler) removeRetry(job *Job) {
	if job.retry == nil {
		return
	}
	job.setStalled(false)
	if job.hasUnverifiedReply() {
		job.queue.unverifiedCount--
	}
}

func (j *Job) setStalled(isStalled bool) {
	if j.retry.isStalled {
		j.queue.stalledCount--
	}
	j.retry.isStalled = isStalled
	if isStalled {
		j.queue.stalledCount++
	}
}

// takeOverRetry continues the wait that an earlier leader has logged.
func (f *Scheduler) takeOverRetry(job *Job) {
	if reply := job.UnverifiedReply; reply != nil {
		f.keepReply(job, platform.FetchResult{
			HTTPStatus: int(reply.HttpStatus), Body: reply.Body, Signature: reply.Signature, SignedBody: reply.SignedBody, Headers: reply.Headers,
		}, "")
	}
	if retryTime := job.RetryTime; retryTime != 0 {
		f.ensureRetry(job).earliestTime = f.Loop.Now() + time.Duration(retryTime-f.Clock.GetTime())*time.Microsecond
	}
}

func (f *Scheduler) recordFailure(job *Job, result platform.FetchResult) {
	retry, now := f.ensureRetry(job), f.Loop.Now()
	attemptCount := retry.failure.AttemptCount + 1
	retry.failure = Failure{AttemptCount: attemptCount, Detail: result.Detail, Time: f.State.Time}
	if result.Status == platform.FetchReplied {
		retry.failure.HTTPStatus = int32(result.HTTPStatus)
	}
	retry.hasFailed = retry.hasFailed || result.Status != platform.FetchRevoked && !needsOwnConnection(result)
	retry.isRefused = result.IsTemporaryRefusal() || result.IsDeferred
	retry.earliestTime = max(retry.earliestTime, now+result.RetryAfter)
	if result.HTTPStatus == httpstatus.Conflict {
		retry.firstConflictTime = cmp.Or(retry.firstConflictTime, now)
	}
	if result.Status == platform.FetchInvalidSignature {
		retry.delay = maxRetryDelay // A key is not corrected within milliseconds.
	}
}

// takeFailures returns the failed attempts that no command has reported, or nil.
func (j *Job) takeFailures() *enginepb.FetchFailures {
	retry := j.retry
	if retry == nil || retry.failure.AttemptCount == retry.loggedAttemptCount {
		return nil
	}
	failures := &enginepb.FetchFailures{Count: retry.failure.AttemptCount - retry.loggedAttemptCount, LastHttpStatus: uint32(retry.failure.HTTPStatus)}
	retry.loggedAttemptCount = retry.failure.AttemptCount
	return failures
}

// retryFetch postpones job after a failed attempt, which update describes.
func (f *Scheduler) retryFetch(job *Job, result platform.FetchResult, update *enginepb.FetchUpdate) {
	f.recordFailure(job, result)
	if result.RetryAfter != 0 {
		update.RetryTime = f.Clock.GetTime() + result.RetryAfter.Microseconds()
	}
	f.logAndPostponeJob(job, update)
}

func (f *Scheduler) retryUnsentFetch(job *Job, detail string) {
	f.retryFetch(job, platform.FetchResult{Status: platform.FetchNotSent, Detail: detail}, &enginepb.FetchUpdate{})
}

// logAndPostponeJob proposes update if it ends a claim or tells Apply anything new. So the repeated failures of a
// read-only request cost no command.
func (f *Scheduler) logAndPostponeJob(job *Job, update *enginepb.FetchUpdate) {
	isFirstFailure := job.IsReadOnly && !job.HasFailed && job.retry.hasFailed
	if !job.ownsClaim && !isFirstFailure && update.RetryTime == 0 && update.UnverifiedReply == nil {
		f.postponeJob(job)
		return
	}
	f.proposeUpdate(job, update, f.postponeJob)
}

// proposeUpdate calls requeue once update is applied. An earlier claim of job could be ended by update.
func (f *Scheduler) proposeUpdate(job *Job, update *enginepb.FetchUpdate, requeue func(*Job)) {
	f.disownClaim(job)
	update.Transaction, update.Operation, update.Failures = job.Transaction.Number, job.Operation, job.takeFailures()
	entry := f.Proposals.ReserveEntryWithCallback(update.SizeVT(), func(isApplied bool) {
		if isApplied {
			requeue(job)
		}
	})
	entry.FetchUpdates = append(entry.FetchUpdates, update)
	f.Proposals.AddRow(job.Transaction.Number, job.Transaction.RowBytes)
}

func getKeyRetention(endpoint *platform.Endpoint) time.Duration {
	return cmp.Or(endpoint.KeyRetention, max(assumedKeyRetention, 2*endpoint.Timeout))
}

// waitForKeyRetention postpones a job that is older than assumedKeyRetention. Another attempt could be processed a
// second time, and an unknown outcome is final, so the operator decides by setting key_retention.
func (f *Scheduler) waitForKeyRetention(job *Job) {
	cause := fmt.Sprintf("endpoint %q may have processed a request more than %v ago, and has no key_retention",
		job.queue.name, assumedKeyRetention)
	job.queue.lacksKeyRetention = true
	f.recordFault(job.queue, EndpointMissing, cause)
	f.retryUnsentFetch(job, cause)
}

// postponeJob returns job to the backlog after a growing delay. It checks the job within maxRetryDelay even if no attempt
// is due by then, so that the job notices new keys and the end of its operation.
func (f *Scheduler) postponeJob(job *Job) {
	retry, now := job.retry, f.Loop.Now()
	isRefused := retry.isRefused || now < retry.earliestTime
	job.setStalled(isRefused && !job.hasUnverifiedReply() && now-retry.startTime >= minOutageDuration)
	if retry.isStalled {
		f.logFault(job.queue, EndpointFailing)
	}
	jitter := time.Duration(f.Loop.Random().Int64N(int64(retry.delay / 2)))
	delay := min(max(retry.delay/2, retry.earliestTime-now)+jitter, maxRetryDelay)
	retry.delay = min(2*retry.delay, maxRetryDelay)
	f.Term.ScheduleCallback(delay, func() {
		if f.awaitsOnlyRetryAfter(job) {
			f.postponeJob(job) // In the backlog, it would use the backlogCredit of the jobs that are due.
		} else {
			job.queue.backlog.Push(job)
		}
	})
}

// awaitsOnlyRetryAfter reports whether startFetch would only postpone job because of its earliestTime.
func (f *Scheduler) awaitsOnlyRetryAfter(job *Job) bool {
	return f.Loop.Now() < job.retry.earliestTime && !job.isOperationEnded && !job.hasUnverifiedReply() &&
		f.getEndpoint(job.queue.name).Problem == ""
}

// attemptTimes has the time of the last log entry before an attempt, and the readings of this node's clocks.
type attemptTimes struct {
	logTime, wallTime int64
	monotonicTime     time.Duration
}

// getKeyAge bounds the microseconds since the FirstSendTime of job. The bounds differ while the clocks disagree.
func (f *Scheduler) getKeyAge(job *Job) (minAge, maxAge int64) {
	now := f.Clock.GetTime()
	minAge, maxAge = now-job.FirstSendTime, max(now, f.Clock.GetLatestTime(now))-job.FirstSendTime
	if job.firstAttempt.logTime != job.FirstSendTime {
		return minAge, maxAge // Another leader has made that attempt.
	}
	monotonicAge := (f.Loop.Now() - job.firstAttempt.monotonicTime).Microseconds()
	// The wall clock covers a suspension of the machine, which stops the monotonic clock.
	wallAge := f.Loop.WallTime().UnixMicro() - job.firstAttempt.wallTime
	return max(monotonicAge, min(minAge, wallAge)), max(monotonicAge, min(maxAge, wallAge))
}

// mayForgetKey reports whether an attempt that starts now may arrive after the service has forgotten an earlier one.
func (f *Scheduler) mayForgetKey(job *Job, endpoint *platform.Endpoint) bool {
	if !job.MayBeProcessed {
		return false
	}
	_, maxAge := f.getKeyAge(job)
	return maxAge > getMaxKeyAge(endpoint)
}

// isKeyExpiryUncertain reports whether mayForgetKey holds only by the fastest of the clocks that may be correct.
func (f *Scheduler) isKeyExpiryUncertain(job *Job, endpoint *platform.Endpoint) bool {
	if !f.mayForgetKey(job, endpoint) {
		return false
	}
	minAge, _ := f.getKeyAge(job)
	return minAge <= getMaxKeyAge(endpoint)
}

func getMaxKeyAge(endpoint *platform.Endpoint) int64 {
	return (getKeyRetention(endpoint) - endpoint.Timeout).Microseconds()
}

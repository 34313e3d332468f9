package leader

import (
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// attemptTimes has the time of the last log entry before an attempt, and the readings of this node's clocks.
type attemptTimes struct {
	logTime, wallTime int64
	monotonicTime     time.Duration
}

// getKeyAge bounds the microseconds since the FirstSendTime of job. The bounds differ while the clocks disagree.
func (f *fetchScheduler) getKeyAge(job *fetchJob) (minAge, maxAge int64) {
	now := f.clock.GetTime()
	minAge, maxAge = now-job.FirstSendTime, max(now, f.clock.GetLatestTime(now))-job.FirstSendTime
	if job.firstAttempt.logTime != job.FirstSendTime {
		return minAge, maxAge // Another leader has made that attempt.
	}
	monotonicAge := (f.loop.Now() - job.firstAttempt.monotonicTime).Microseconds()
	// The wall clock covers a suspension of the machine, which stops the monotonic clock.
	wallAge := f.loop.WallTime().UnixMicro() - job.firstAttempt.wallTime
	return max(monotonicAge, min(minAge, wallAge)), max(monotonicAge, min(maxAge, wallAge))
}

// mayForgetKey reports whether an attempt that starts now may arrive after the service has forgotten an earlier one.
func (f *fetchScheduler) mayForgetKey(job *fetchJob, endpoint *platform.Endpoint) bool {
	if !job.MayBeProcessed {
		return false
	}
	_, maxAge := f.getKeyAge(job)
	return maxAge > getMaxKeyAge(endpoint)
}

// isKeyExpiryUncertain reports whether mayForgetKey holds only by the fastest of the clocks that may be correct.
func (f *fetchScheduler) isKeyExpiryUncertain(job *fetchJob, endpoint *platform.Endpoint) bool {
	if !f.mayForgetKey(job, endpoint) {
		return false
	}
	minAge, _ := f.getKeyAge(job)
	return minAge <= getMaxKeyAge(endpoint)
}

func getMaxKeyAge(endpoint *platform.Endpoint) int64 {
	return (getKeyRetention(endpoint) - endpoint.Timeout).Microseconds()
}

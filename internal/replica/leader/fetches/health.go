package fetches

import (
	"fmt"
	"net/http"
	"time"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/platform"
)

// journal/endpoint-misconfiguration.md explains these values.
const (
	// minOutageDuration is how long all attempts must have failed before an endpoint counts as failing.
	minOutageDuration = 5 * time.Second
	// faultTimeout is how long a fault is reported after its last occurrence. It spans several metric scrapes.
	faultTimeout = time.Minute
	// faultLogInterval limits the warnings about one fault of one endpoint.
	faultLogInterval = 10 * time.Second
)

// EndpointFault is a condition of an endpoint that needs an operator.
type EndpointFault int

// The values of EndpointFault.
const (
	// EndpointMissing means that fetches wait because the topology lacks the endpoint or its key_retention, or this
	// node its secrets.
	EndpointMissing EndpointFault = iota
	// EndpointFailing means that one fetch, or the whole endpoint, has had no usable reply for minOutageDuration.
	EndpointFailing
	// EndpointSignatureInvalid means that a reply has matched no key.
	EndpointSignatureInvalid
	EndpointFaultCount
)

// faultSeries holds the occurrences of one fault that were less than faultTimeout apart.
type faultSeries struct {
	count                            int
	firstTime, lastTime, nextLogTime time.Duration
	lastCause                        string
}

// updateGate precedes handleResult. For the gate, every reply is a success that shows the service at work.
func (f *Scheduler) updateGate(job *Job, result platform.FetchResult) {
	gate := &job.queue.gate
	switch {
	case httpstatus.IsSuccess(result.HTTPStatus), result.IsFinalRefusal(), result.IsDeferred:
		gate.recordSuccess()
	case result.Status != platform.FetchRevoked && !needsOwnConnection(result) && !job.isFailureCounted:
		job.isFailureCounted = true
		gate.recordFailure(f.Loop.Now(), result.RetryAfter)
	}
	if result.HTTPStatus == httpstatus.TooManyRequests {
		gate.recordThrottling(f.Loop.Now(), result.RetryAfter, job.queue.getStartedCount())
	}
}

// recordResult tracks the faults of an endpoint. For a valid reply it reads no clock and allocates nothing.
func (f *Scheduler) recordResult(queue *endpointQueue, result platform.FetchResult) {
	switch status := result.HTTPStatus; {
	case result.Status == platform.FetchRevoked:
	case status == http.StatusForbidden || (!httpstatus.IsSuccess(status) && !result.IsFinalRefusal()):
		f.recordFault(queue, EndpointFailing, describeResult(result))
	default:
		queue.faults[EndpointFailing].count = 0
		if result.Status == platform.FetchInvalidSignature {
			f.recordFault(queue, EndpointSignatureInvalid, result.Detail)
		}
	}
}

func (f *Scheduler) recordFault(queue *endpointQueue, fault EndpointFault, cause string) {
	series, now := &queue.faults[fault], f.Loop.Now()
	if series.count == 0 || now-series.lastTime >= faultTimeout {
		series.count, series.firstTime = 0, now
	}
	series.count, series.lastTime, series.lastCause = series.count+1, now, cause
	f.logFault(queue, fault)
}

func (f *Scheduler) logFault(queue *endpointQueue, fault EndpointFault) {
	series, now := &queue.faults[fault], f.Loop.Now()
	if now < series.nextLogTime {
		return
	}
	if text := f.describeFault(queue, fault); text != "" {
		series.nextLogTime = now + faultLogInterval
		f.Logger.Warn("endpoint fault", "endpoint", queue.name, "cause", text)
	}
}

// describeFault returns "" unless the endpoint has the fault at present.
func (f *Scheduler) describeFault(queue *endpointQueue, fault EndpointFault) string {
	series := &queue.faults[fault]
	isRecent := series.count > 0 && f.Loop.Now()-series.lastTime < faultTimeout
	endpoint := f.getEndpoint(queue.name)
	isUsable := endpoint.Problem == ""
	switch duration := series.lastTime - series.firstTime; {
	case fault == EndpointMissing && isRecent && (!isUsable || queue.lacksKeyRetention && endpoint.KeyRetention == 0):
		return series.lastCause + "; fetches wait until it is added or their transaction's deadline passes"
	case fault == EndpointFailing && isRecent && isUsable && duration >= minOutageDuration:
		return fmt.Sprintf("all %d attempts to fetch from endpoint %q within %v have failed, the last with: %s",
			series.count, queue.name, duration.Round(time.Second), series.lastCause)
	case fault == EndpointFailing && isUsable && queue.stalledCount > 0:
		return fmt.Sprintf("%d fetches from endpoint %q have been failing for more than %v, the last with: %s",
			queue.stalledCount, queue.name, minOutageDuration, series.lastCause)
	case fault == EndpointSignatureInvalid && (isRecent || queue.unverifiedCount > 0):
		return fmt.Sprintf("endpoint %q has sent an invalid signature (%s), and %d fetches wait; check its public_keys",
			queue.name, series.lastCause, queue.unverifiedCount)
	}
	return ""
}

// DescribeFaults returns one text for each endpoint that has fault.
func (f *Scheduler) DescribeFaults(fault EndpointFault) (texts []string) {
	for _, queue := range f.endpoints {
		if text := f.describeFault(queue, fault); text != "" {
			texts = append(texts, text)
		}
	}
	return texts
}

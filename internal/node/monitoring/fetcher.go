package monitoring

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gendry-freight/reprise/internal/platform"
)

// The values of the label "result", and their indexes.
var fetchResultNames = [...]string{"ok", "http_4xx", "http_5xx", "http_other", "not_sent", "lost", "invalid_signature", "reply_too_large"}

const (
	resultOK = iota
	resultClientError
	resultServerError
	resultOtherStatus
	resultNotSent
	resultLost
	resultInvalidSignature
	resultReplyTooLarge
)

func classifyFetchResult(result platform.FetchResult) int {
	switch {
	case result.Status == platform.FetchNotSent || result.Status == platform.FetchRevoked:
		return resultNotSent
	case result.Status == platform.FetchLost:
		return resultLost
	case result.Status == platform.FetchInvalidSignature:
		return resultInvalidSignature
	case result.Status == platform.FetchReplyTooLarge:
		return resultReplyTooLarge
	case result.HTTPStatus/100 == 2:
		return resultOK
	case result.HTTPStatus/100 == 4:
		return resultClientError
	case result.HTTPStatus/100 == 5:
		return resultServerError
	default:
		return resultOtherStatus
	}
}

// MeasureFetcher returns a Fetcher that measures each attempt, for one replica instance. The leader fetches only from
// configured endpoints, which bounds the label values.
func (m *Monitor) MeasureFetcher(next platform.Fetcher) platform.Fetcher {
	return &measuredFetcher{Fetcher: next, monitor: m, endpoints: map[string]*endpointInstruments{}}
}

// measuredFetcher is confined to the loop. It allocates nothing per attempt.
type measuredFetcher struct {
	platform.Fetcher
	monitor   *Monitor
	endpoints map[string]*endpointInstruments
	// idleAttempts grows to the highest number of concurrent attempts, which the endpoints' MaxConcurrency bounds.
	idleAttempts []*fetchAttempt
}

type endpointInstruments struct {
	duration prometheus.Observer
	results  [len(fetchResultNames)]prometheus.Counter
}

type fetchAttempt struct {
	endpoint *endpointInstruments
	// startTime is relative to the start of the Monitor, which saves reading the wall clock.
	startTime time.Duration
	// done is the caller's callback, and finish the one that the next Fetcher gets.
	done, finish func(platform.FetchResult)
}

func (f *measuredFetcher) Fetch(request platform.FetchRequest, done func(platform.FetchResult)) {
	attempt := f.takeAttempt()
	attempt.endpoint, attempt.startTime, attempt.done = f.getEndpointInstruments(request.Endpoint), time.Since(f.monitor.startTime), done
	f.Fetcher.Fetch(request, attempt.finish)
}

func (f *measuredFetcher) takeAttempt() *fetchAttempt {
	if last := len(f.idleAttempts) - 1; last >= 0 {
		attempt := f.idleAttempts[last]
		f.idleAttempts = f.idleAttempts[:last]
		return attempt
	}
	attempt := &fetchAttempt{}
	attempt.finish = func(result platform.FetchResult) {
		attempt.endpoint.duration.Observe((time.Since(f.monitor.startTime) - attempt.startTime).Seconds())
		attempt.endpoint.results[classifyFetchResult(result)].Inc()
		done := attempt.done
		attempt.done, f.idleAttempts = nil, append(f.idleAttempts, attempt)
		done(result)
	}
	return attempt
}

func (f *measuredFetcher) getEndpointInstruments(name string) *endpointInstruments {
	endpoint := f.endpoints[name]
	if endpoint == nil {
		name = strings.Clone(name)
		endpoint = &endpointInstruments{duration: f.monitor.instruments.fetchDuration.WithLabelValues(name)}
		for index, result := range fetchResultNames {
			endpoint.results[index] = f.monitor.instruments.fetches.WithLabelValues(name, result)
		}
		f.endpoints[name] = endpoint
	}
	return endpoint
}

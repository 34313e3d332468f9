package monitoring

import (
	"context"
	"errors"
	"path"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/platform"
)

// durationBuckets are coarser than those of package activity, because they are multiplied by label values.
var durationBuckets = []float64{0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10}

// instruments are the metrics that are measured around the replica rather than in it.
type instruments struct {
	calls, fetches                             *prometheus.CounterVec
	callDuration, fetchDuration, fsyncDuration *prometheus.HistogramVec
	workerRestarts, replicaRestarts            prometheus.Counter
}

func newInstruments() instruments {
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	newHistograms := func(name, help, label string) *prometheus.HistogramVec {
		return prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: name, Help: help, Buckets: durationBuckets}, []string{label})
	}
	return instruments{
		calls:           newCounters("reprise_api_calls_total", "Finished API calls, including those of other nodes.", "method", "code"),
		callDuration:    newHistograms("reprise_api_call_duration_seconds", "Duration of API calls, except streams.", "method"),
		fetches:         newCounters("reprise_fetches_total", "Finished attempts to fetch from an endpoint.", "endpoint", "result"),
		fetchDuration:   newHistograms("reprise_fetch_duration_seconds", "Duration of attempts to fetch from an endpoint.", "endpoint"),
		fsyncDuration:   newHistograms("reprise_fsync_duration_seconds", "Duration of fsync calls on the Raft log and on other files.", "file"),
		workerRestarts:  newCounters("reprise_worker_restarts_total", "Worker processes that failed to start, crashed or were killed.").WithLabelValues(),
		replicaRestarts: newCounters("reprise_replica_restarts_total", "Restarts of the replica within this process.").WithLabelValues(),
	}
}

func (i instruments) listCollectors() []prometheus.Collector {
	return []prometheus.Collector{i.calls, i.callDuration, i.fetches, i.fetchDuration, i.fsyncDuration, i.workerRestarts, i.replicaRestarts}
}

// CountWorkerRestart records the failure of a worker process.
func (m *Monitor) CountWorkerRestart() { m.instruments.workerRestarts.Inc() }

// CountReplicaRestart records the failure of a replica instance.
func (m *Monitor) CountReplicaRestart() { m.instruments.replicaRestarts.Inc() }

// NewInterceptor returns an interceptor that measures the calls of a server. Only registered procedures reach
// it, which bounds the label values.
func (m *Monitor) NewInterceptor() connect.Interceptor { return callInterceptor{&m.instruments} }

type callInterceptor struct{ *instruments }

func (i callInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		startTime, method := time.Now(), path.Base(request.Spec().Procedure)
		response, err := next(ctx, request)
		i.callDuration.WithLabelValues(method).Observe(time.Since(startTime).Seconds())
		i.calls.WithLabelValues(method, getCallCode(ctx, err)).Inc()
		return response, err
	}
}

func (i callInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		err := next(ctx, connection)
		i.calls.WithLabelValues(path.Base(connection.Spec().Procedure), getCallCode(ctx, err)).Inc()
		return err
	}
}

func (callInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// getCallCode prefers the API's own code, which tells a redirection to the leader from an unavailable group.
func getCallCode(ctx context.Context, err error) string {
	if err == nil {
		return "ok"
	}
	if ctx.Err() != nil {
		return connect.CodeCanceled.String()
	}
	if apiErr, isAPIError := errors.AsType[*reprisev1.Error](err); isAPIError {
		return programtext.FormatEnum(apiErr.Code)
	}
	return connect.CodeOf(err).String()
}

// MeasureFileSystem returns a file system that measures the duration of File.Sync.
func (m *Monitor) MeasureFileSystem(next platform.FileSystem) platform.FileSystem {
	durations := m.instruments.fsyncDuration
	return &measuredFileSystem{
		FileSystem: next, logDirectory: path.Join(m.config.DataDirectory, "consensus", "log"),
		logDuration: durations.WithLabelValues("log"), otherDuration: durations.WithLabelValues("other"),
	}
}

type measuredFileSystem struct {
	platform.FileSystem
	logDirectory               string
	logDuration, otherDuration prometheus.Observer
}

func (s *measuredFileSystem) Create(name string) (platform.File, error) {
	return s.openMeasured(s.FileSystem.Create, name)
}

func (s *measuredFileSystem) Open(name string) (platform.File, error) {
	return s.openMeasured(s.FileSystem.Open, name)
}

func (s *measuredFileSystem) openMeasured(open func(string) (platform.File, error), name string) (platform.File, error) {
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	if path.Dir(name) == s.logDirectory {
		return measuredFile{file, s.logDuration}, nil
	}
	return measuredFile{file, s.otherDuration}, nil
}

type measuredFile struct {
	platform.File
	duration prometheus.Observer
}

func (f measuredFile) Sync() error {
	defer prometheus.NewTimer(f.duration).ObserveDuration()
	return f.File.Sync()
}

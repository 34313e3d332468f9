package fetch

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/socketloop"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// idleCheckInterval closes a connection after two to four idle seconds. That is below the keep-alive
	// timeout of most servers, so a server rarely closes a connection while a request is in flight.
	idleCheckInterval = 2 * time.Second
	// maxPipelineBytes keeps several requests within a socket's buffers, so that their write cannot wait
	// for a server that itself waits until its replies are read.
	maxPipelineBytes = 32 << 10
	warningInterval  = 10 * time.Second
	// handshakeInterval paces new TLS connections beyond a burst of handshakeBurstCount. Otherwise their handshakes
	// take the CPU from the existing connections, so that each further request opens another one.
	handshakeInterval   = 500 * time.Microsecond
	handshakeBurstCount = 128
)

// worker is a task that owns at most one connection and has at most one pipeline in flight: up to pipelineDepth
// requests that it sends in one write.
type worker struct {
	task *socketloop.Task
	// pipeline is set by whoever resumes the idle task. If it is empty, the worker stops.
	pipeline []*inFlightRequest
}

// endpoint is a pool of workers.
type endpoint struct {
	platform.Endpoint
	client        *Client
	name          string
	settings      resolvedSettings
	target        *requestTemplate
	pipelineDepth int
	// reusesConnections is explained in the package comment.
	reusesConnections bool
	// verifier is nil if the endpoint has no keys.
	verifier *signing.Verifier

	mutex sync.Mutex
	// idleWorkers is a stack of suspended workers. Reusing the top lets the surplus expire.
	idleWorkers []*worker
	// unusedWorkerCount is the least length of idleWorkers since the last idle check.
	unusedWorkerCount int
	// openPipeline holds the calls that no worker has yet. They count as in flight.
	openPipeline      []*inFlightRequest
	openPipelineBytes int
	// waitingPipelines is empty unless idleWorkers is. While it is not empty, a call of startWorkers is scheduled.
	waitingPipelines [][]*inFlightRequest
	isStartScheduled bool
	// nextStartTime is the earliest time at which another worker may start.
	nextStartTime   time.Time
	inFlightCount   int
	lastWarningTime time.Time
	isClosed        bool
}

// newEndpoint returns an endpoint with a Problem if settings are unusable. Those of a validated file never are.
func newEndpoint(client *Client, name string, settings resolvedSettings) *endpoint {
	e := &endpoint{
		Endpoint: platform.Endpoint{
			ReadOnly:       settings.IsReadOnly(),
			Idempotent:     settings.IsIdempotent(),
			MaxConcurrency: cmp.Or(settings.MaxConcurrency, topology.DefaultEndpointMaxConcurrency),
			Timeout:        cmp.Or(time.Duration(settings.Timeout), topology.DefaultEndpointTimeout),
			KeyRetention:   time.Duration(settings.KeyRetention),
			PublicKeys:     fmt.Sprint(settings.PublicKeys),
			SecretsHash:    settings.secretsHash,
			Problem:        settings.problem,
		},
		client:   client,
		name:     name,
		settings: settings,
	}
	if settings.IsIdempotent() && len(settings.PublicKeys) > 0 {
		e.reusesConnections, e.pipelineDepth = true, settings.PipelineDepth
	}
	var err error
	e.target, err = newRequestTemplate(settings)
	if err == nil && len(settings.PublicKeys) > 0 {
		e.verifier, err = signing.NewVerifier(settings.PublicKeys)
	}
	if err != nil {
		e.Problem = fmt.Sprintf("the declaration of endpoint %q is invalid: %v", name, err)
	}
	return e
}

func (e *endpoint) hasSettings(settings resolvedSettings) bool {
	return reflect.DeepEqual(e.settings, settings)
}

// dispatchCall adds a call to the open pipeline. That is sent when it is full, or in a callback that follows
// the loop's current one, so a burst of requests shares few writes and a single request waits for no timer.
func (e *endpoint) dispatchCall(dispatched *inFlightRequest) error {
	if e.Problem != "" {
		return errors.New(e.Problem)
	}
	e.mutex.Lock()
	if e.isClosed {
		e.mutex.Unlock()
		return errors.New("the fetch client is closed")
	}
	if e.inFlightCount == e.MaxConcurrency {
		e.mutex.Unlock()
		return fmt.Errorf("max_concurrency of %d requests is reached", e.MaxConcurrency)
	}
	e.inFlightCount++
	dispatched.pendingVerifier, dispatched.deadline = e.verifier, time.Now().Add(e.Timeout)
	requestBytes := len(e.target.requestPrefix) + len(dispatched.request.IdempotencyKey) + len(dispatched.request.Body)
	if e.openPipelineBytes+requestBytes > maxPipelineBytes || dispatched.request.NeedsOwnConnection {
		e.sendPipelineLocked()
	}
	e.openPipeline, e.openPipelineBytes = append(e.openPipeline, dispatched), e.openPipelineBytes+requestBytes
	if len(e.openPipeline) >= e.pipelineDepth || dispatched.request.NeedsOwnConnection {
		e.sendPipelineLocked()
	}
	isFirst := len(e.openPipeline) == 1
	e.mutex.Unlock()
	if isFirst {
		e.client.config.Post(e.sendPipeline)
	}
	return nil
}

func (e *endpoint) sendPipeline() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.sendPipelineLocked()
}

// sendPipelineLocked passes the open pipeline, if any, to an idle worker, or to the next free or new one.
func (e *endpoint) sendPipelineLocked() {
	if len(e.openPipeline) == 0 {
		return
	}
	if topIndex := len(e.idleWorkers) - 1; topIndex >= 0 {
		idle := e.idleWorkers[topIndex]
		e.idleWorkers, e.unusedWorkerCount = e.idleWorkers[:topIndex], min(e.unusedWorkerCount, topIndex)
		idle.pipeline, e.openPipeline = e.openPipeline, idle.pipeline
		idle.task.Resume()
	} else {
		e.waitingPipelines, e.openPipeline = append(e.waitingPipelines, e.openPipeline), nil
		e.startWorkersLocked()
	}
	e.openPipelineBytes = 0
}

func (e *endpoint) takeWaitingPipelineLocked() []*inFlightRequest {
	pipeline := e.waitingPipelines[0]
	e.waitingPipelines[0], e.waitingPipelines = nil, e.waitingPipelines[1:]
	return pipeline
}

func (e *endpoint) startWorkers() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isStartScheduled = false
	e.startWorkersLocked()
}

// startWorkersLocked gives the waiting pipelines new workers, as far as handshakeInterval permits. A closed endpoint
// leaves none waiting, because the loops may end next.
func (e *endpoint) startWorkersLocked() {
	now := time.Now()
	if burstStart := now.Add(-handshakeBurstCount * handshakeInterval); e.nextStartTime.Before(burstStart) {
		e.nextStartTime = burstStart
	}
	for len(e.waitingPipelines) > 0 && (e.isClosed || !e.nextStartTime.After(now)) {
		if e.target.tlsConfig != nil {
			e.nextStartTime = e.nextStartTime.Add(handshakeInterval)
		}
		pipeline := e.takeWaitingPipelineLocked()
		e.client.loops.StartTask(func(task *socketloop.Task) { e.runWorker(&worker{task, pipeline}) })
	}
	if len(e.waitingPipelines) > 0 && !e.isStartScheduled {
		e.isStartScheduled = true
		time.AfterFunc(e.nextStartTime.Sub(now), e.startWorkers)
	}
}

func (e *endpoint) runWorker(w *worker) {
	connection := &connection{target: e.target, task: w.task}
	defer connection.closeSocket()
	for ; len(w.pipeline) > 0; w.task.Suspend() {
		e.runPipeline(w, connection)
	}
}

func (e *endpoint) runPipeline(w *worker, connection *connection) {
	calls, keepsConnection := w.pipeline, e.reusesConnections
	if calls[0].request.NeedsOwnConnection {
		connection.releaseSocket()
	}
	failure, isSent := e.sendRequests(connection, calls)
	for index, call := range calls {
		switch {
		case call.result.Status == platform.FetchRevoked:
		case isSent:
			e.receiveReply(connection, call)
		default:
			call.result = failure
		}
		// A surplus copy of a refusal would tell the next request that it was not processed.
		status := call.result.HTTPStatus
		keepsConnection = keepsConnection && !httpstatus.IsFinalRefusal(status) && !httpstatus.IsTemporaryRefusal(status)
		// The request is released before its result is known, so the caller's next one finds room.
		e.releaseRequest(w, index == len(calls)-1)
		e.client.results.addCall(call)
	}
	if !keepsConnection {
		connection.releaseSocket()
	}
}

func (e *endpoint) receiveReply(connection *connection, call *inFlightRequest) {
	call.result = connection.readReply()
	call.result.IsConnectionShared = connection.requestCount > 1
	ignoresBody := call.request.DecodesReply != nil && !*call.request.DecodesReply
	// A blank body that no key verifies was cut before its first byte, or has a key that is not configured yet.
	// It is kept only if the program can use it and no retry can replace it.
	isSignedAndBlank := e.verifier != nil && call.result.Signature != nil && len(bytes.TrimSpace(call.result.Body)) == 0
	keepsBlankBody := ignoresBody && !e.Idempotent
	call.lacksLength = connection.lacksLength
	call.mayBeTruncated = connection.hasInvalidFraming ||
		call.lacksLength && (isSignedAndBlank && !keepsBlankBody || isJSONPrefix(call.result.Body))
	if call.mayBeTruncated && !ignoresBody && e.verifier == nil && httpstatus.IsSuccess(call.result.HTTPStatus) {
		call.result = truncatedResult
	}
}

// sendRequests returns the result of all calls if they were not sent completely.
func (e *endpoint) sendRequests(
	connection *connection, calls []*inFlightRequest,
) (failure platform.FetchResult, ok bool) {
	if err := connection.ensureOpen(e.client.ctx, calls[0].deadline); err != nil {
		e.logConnectFailure(err)
		failure.Status, failure.Detail = platform.FetchNotSent, "connecting failed: "+describeError(err)
		return failure, false
	}
	return connection.writeRequests(calls)
}

// logConnectFailure logs at most once per warningInterval. Unlike a result's detail, err names the host.
func (e *endpoint) logConnectFailure(err error) {
	e.mutex.Lock()
	isDue := !e.isClosed && time.Since(e.lastWarningTime) >= warningInterval
	if isDue {
		e.lastWarningTime = time.Now()
	}
	e.mutex.Unlock()
	if isDue {
		e.client.config.Logger.Warn("endpoint is unreachable", "endpoint", e.name, "error", err)
	}
}

// releaseRequest ends one request of w. After the last of its pipeline, w must suspend.
func (e *endpoint) releaseRequest(w *worker, isLast bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.inFlightCount--
	if isLast && len(e.waitingPipelines) > 0 {
		w.pipeline = e.takeWaitingPipelineLocked()
		w.task.Resume()
	} else if isLast {
		clear(w.pipeline)
		w.pipeline, e.idleWorkers = w.pipeline[:0], append(e.idleWorkers, w)
	}
	if e.isClosed {
		e.stopIdleWorkersLocked(len(e.idleWorkers))
	}
}

func (e *endpoint) expireIdleWorkers() {
	ticks := time.Tick(idleCheckInterval)
	for {
		select {
		case <-e.client.ctx.Done():
			return
		case <-ticks:
			if isClosed := e.stopUnusedWorkers(); isClosed {
				return
			}
		}
	}
}

func (e *endpoint) stopUnusedWorkers() (isClosed bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.stopIdleWorkersLocked(e.unusedWorkerCount)
	return e.isClosed
}

// stopIdleWorkersLocked stops the workerCount workers that have been idle longest.
func (e *endpoint) stopIdleWorkersLocked(workerCount int) {
	for _, idle := range e.idleWorkers[:workerCount] {
		idle.task.Resume()
	}
	e.idleWorkers = slices.Delete(e.idleWorkers, 0, workerCount)
	e.unusedWorkerCount = len(e.idleWorkers)
}

func (e *endpoint) stopWorkers() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isClosed = true
	e.sendPipelineLocked() // Its worker reports the results.
	e.stopIdleWorkersLocked(len(e.idleWorkers))
}

package fetch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/signing"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// idleCheckInterval closes a connection after two to four idle seconds. That is below the keep-alive
	// timeout of most servers, so a server rarely closes a connection while a request is on its way.
	idleCheckInterval = 2 * time.Second
	warningInterval   = 10 * time.Second
)

// endpoint is a pool of workers. A worker is a goroutine that owns at most one connection and has at
// most one request in flight.
type endpoint struct {
	platform.Endpoint
	client  *Client
	name    string
	timeout time.Duration
	target  *target
	// verification is nil if the endpoint has no keys.
	verification *verificationQueue

	mutex sync.Mutex
	// idleWorkers is a stack of the workers' input channels. Reusing the top lets the surplus expire.
	idleWorkers []chan *call
	// unusedWorkerCount is the least length of idleWorkers since the last idle check.
	unusedWorkerCount int
	busyWorkerCount   int
	lastWarningTime   time.Time
	isClosed          bool
}

func newEndpoint(client *Client, name string, settings topology.Endpoint) (*endpoint, error) {
	target, err := newTarget(settings, client.config.TLS)
	if err != nil {
		return nil, err
	}
	e := &endpoint{
		Endpoint: platform.Endpoint{Idempotent: settings.Idempotent, MaxConcurrency: cmp.Or(settings.MaxConcurrency, DefaultMaxConcurrency)},
		client:   client,
		name:     name,
		timeout:  cmp.Or(time.Duration(settings.Timeout), DefaultTimeout),
		target:   target,
	}
	if len(settings.PublicKeys) > 0 {
		verifier, err := signing.NewVerifier(settings.PublicKeys)
		if err != nil {
			return nil, err
		}
		e.verification = &verificationQueue{client: client, verifier: verifier}
	}
	client.goroutines.Go(e.expireIdleWorkers)
	return e, nil
}

// dispatch passes call to an idle or a new worker.
func (e *endpoint) dispatch(dispatched *call) error {
	e.mutex.Lock()
	if e.isClosed {
		e.mutex.Unlock()
		return errors.New("the fetch client is closed")
	}
	if e.busyWorkerCount == e.MaxConcurrency {
		e.mutex.Unlock()
		return fmt.Errorf("max_concurrency of %d requests is reached", e.MaxConcurrency)
	}
	e.busyWorkerCount++
	var calls chan *call
	if topIndex := len(e.idleWorkers) - 1; topIndex >= 0 {
		calls, e.idleWorkers = e.idleWorkers[topIndex], e.idleWorkers[:topIndex]
		e.unusedWorkerCount = min(e.unusedWorkerCount, topIndex)
	} else {
		calls = make(chan *call, 1)
		e.client.goroutines.Go(func() { e.runWorker(calls) })
	}
	e.mutex.Unlock()
	calls <- dispatched
	return nil
}

func (e *endpoint) runWorker(calls chan *call) {
	connection := &connection{target: e.target}
	defer connection.close()
	for call := range calls {
		call.result = e.attempt(connection, call.request)
		// The worker is idle before the result is known, so the caller's next request finds room.
		e.markIdle(calls)
		if e.verification != nil && call.result.Status == platform.FetchReplied && call.result.HTTPStatus/100 == 2 {
			e.verification.add(call)
		} else {
			e.client.config.Post(call.finish)
		}
	}
}

func (e *endpoint) attempt(connection *connection, request platform.FetchRequest) platform.FetchResult {
	deadline := time.Now().Add(e.timeout)
	if err := connection.ensureOpen(e.client.ctx, deadline); err != nil {
		e.logConnectFailure(err)
		return platform.FetchResult{Status: platform.FetchNotSent, Detail: "connecting failed: " + describeError(err)}
	}
	return connection.exchange(request)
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

func (e *endpoint) markIdle(calls chan *call) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.busyWorkerCount--
	e.idleWorkers = append(e.idleWorkers, calls)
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
			e.stopUnusedWorkers()
		}
	}
}

func (e *endpoint) stopUnusedWorkers() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.stopIdleWorkersLocked(e.unusedWorkerCount)
}

// stopIdleWorkersLocked stops the workerCount workers that have been idle longest.
func (e *endpoint) stopIdleWorkersLocked(workerCount int) {
	for _, calls := range e.idleWorkers[:workerCount] {
		close(calls)
	}
	e.idleWorkers = slices.Delete(e.idleWorkers, 0, workerCount)
	e.unusedWorkerCount = len(e.idleWorkers)
}

func (e *endpoint) close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isClosed = true
	e.stopIdleWorkersLocked(len(e.idleWorkers))
}

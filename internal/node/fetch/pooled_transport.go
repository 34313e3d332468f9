package fetch

import (
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/platform/socketloop"
)

// handshakeInterval paces new TLS connections beyond a burst of handshakeBurstCount. Otherwise their handshakes
// take the CPU from the existing connections, so that each further request opens another one.
const (
	handshakeInterval   = 500 * time.Microsecond
	handshakeBurstCount = 128
)

// worker is a task that owns at most one connection and has at most one request in flight.
type worker struct {
	task *socketloop.Task
	// call is set by whoever resumes the idle task. If it is nil, the worker stops.
	call *inFlightRequest
}

// pooledTransport reuses HTTP/1.1 connections, on the client's socket loops. It needs less CPU time per request than
// net/http (journal/http-transports.md).
type pooledTransport struct {
	endpoint *endpoint

	mutex sync.Mutex
	// idleWorkers is a stack of suspended workers. Reusing the top lets the surplus expire.
	idleWorkers []*worker
	// unusedWorkerCount is the least length of idleWorkers since the last idle check.
	unusedWorkerCount int
	// waitingCalls is empty unless idleWorkers is. While it is not empty, a call of startWorkers is scheduled.
	waitingCalls     []*inFlightRequest
	isStartScheduled bool
	// nextStartTime is the earliest time at which another worker may start.
	nextStartTime time.Time
	isDraining    bool
}

func (p *pooledTransport) startCall(call *inFlightRequest) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	topIndex := len(p.idleWorkers) - 1
	if topIndex < 0 {
		p.waitingCalls = append(p.waitingCalls, call)
		p.startWorkersLocked()
		return
	}
	idle := p.idleWorkers[topIndex]
	p.idleWorkers, p.unusedWorkerCount = p.idleWorkers[:topIndex], min(p.unusedWorkerCount, topIndex)
	idle.call = call
	idle.task.Resume()
}

func (p *pooledTransport) takeWaitingCallLocked() *inFlightRequest {
	call := p.waitingCalls[0]
	p.waitingCalls[0], p.waitingCalls = nil, p.waitingCalls[1:]
	return call
}

func (p *pooledTransport) startWorkers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isStartScheduled = false
	p.startWorkersLocked()
}

// startWorkersLocked gives the waiting calls new workers, as far as handshakeInterval permits. A draining transport
// leaves none waiting, because the loops may end next.
func (p *pooledTransport) startWorkersLocked() {
	now := time.Now()
	if burstStart := now.Add(-handshakeBurstCount * handshakeInterval); p.nextStartTime.Before(burstStart) {
		p.nextStartTime = burstStart
	}
	for len(p.waitingCalls) > 0 && (p.isDraining || !p.nextStartTime.After(now)) {
		if p.endpoint.target.usesTLS {
			p.nextStartTime = p.nextStartTime.Add(handshakeInterval)
		}
		call := p.takeWaitingCallLocked()
		p.endpoint.client.loops.StartTask(func(task *socketloop.Task) { p.runWorker(&worker{task, call}) })
	}
	if len(p.waitingCalls) > 0 && !p.isStartScheduled {
		p.isStartScheduled = true
		time.AfterFunc(p.nextStartTime.Sub(now), p.startWorkers)
	}
}

func (p *pooledTransport) runWorker(w *worker) {
	connection := &pooledConnection{endpoint: p.endpoint, task: w.task}
	defer connection.closeSocket()
	for ; w.call != nil; w.task.Suspend() {
		call := w.call
		call.result = connection.exchangeRequest(call)
		p.releaseWorker(w)
		p.endpoint.finishCall(call)
	}
}

// releaseWorker ends the call of w, which must suspend next.
func (p *pooledTransport) releaseWorker(w *worker) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.waitingCalls) > 0 {
		w.call = p.takeWaitingCallLocked()
		w.task.Resume()
	} else {
		w.call, p.idleWorkers = nil, append(p.idleWorkers, w)
	}
	if p.isDraining {
		p.stopIdleWorkersLocked(len(p.idleWorkers))
	}
}

func (p *pooledTransport) closeUnusedConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stopIdleWorkersLocked(p.unusedWorkerCount)
}

// stopIdleWorkersLocked stops the workerCount workers that have been idle longest.
func (p *pooledTransport) stopIdleWorkersLocked(workerCount int) {
	for _, idle := range p.idleWorkers[:workerCount] {
		idle.task.Resume()
	}
	p.idleWorkers = slices.Delete(p.idleWorkers, 0, workerCount)
	p.unusedWorkerCount = len(p.idleWorkers)
}

func (p *pooledTransport) drainConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDraining = true
	p.startWorkersLocked()
	p.stopIdleWorkersLocked(len(p.idleWorkers))
}

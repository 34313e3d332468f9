// Package socketloop runs the code of many connections as coroutines on a few threads. That code blocks on a net.Conn
// as usual, so TLS and HTTP libraries work unchanged. But a ready socket costs a coroutine switch, where a goroutine
// would cost a failed read, a pass through Go's scheduler and often the wake-up of a thread (journal/socket-loops.md).
package socketloop

import (
	"math"
	"sync"
	"time"
)

// noDeadline is later than every reading of the clock.
const noDeadline = time.Duration(math.MaxInt64)

// clockOrigin is time 0 of the package's monotonic clock.
var clockOrigin = time.Now()

func readClock() time.Duration { return time.Since(clockOrigin) }

// loop runs tasks and callbacks, one at a time, in rounds: first the tasks whose sockets are ready, then those whose
// deadlines have passed, then the posted callbacks. None of them may block, except in the methods of Task and Socket.
type loop struct {
	poller *poller
	// sockets is indexed by file descriptor.
	sockets   map[int]*attachedSocket
	deadlines deadlineHeap
	taskCount int
	isStopped bool

	mutex  sync.Mutex
	posted []func()
	// needsWakeUp is set while the loop may block in the poller and nobody has woken it.
	needsWakeUp bool
}

// postCallback runs callback on the loop. It may be called from any goroutine, and does not block. A callback that a
// task posts follows the other tasks of its round.
func (l *loop) postCallback(callback func()) {
	l.mutex.Lock()
	l.posted = append(l.posted, callback)
	needsWakeUp := l.needsWakeUp
	l.needsWakeUp = false
	l.mutex.Unlock()
	if needsWakeUp {
		l.poller.wakeUp()
	}
}

// runRounds returns once the loop is stopped and has no work left.
func (l *loop) runRounds() {
	defer l.poller.closePoller()
	var callbacks []func()
	for {
		l.mutex.Lock()
		isIdle := len(l.posted) == 0
		l.needsWakeUp = isIdle
		l.mutex.Unlock()
		if isIdle && l.isStopped && l.taskCount == 0 {
			return
		}
		var deadline time.Duration
		if isIdle {
			deadline = l.deadlines.getEarliest()
		}
		events := l.poller.waitForEvents(deadline)
		l.mutex.Lock()
		l.needsWakeUp = false
		l.mutex.Unlock()

		for _, event := range events {
			if socket := l.sockets[event.descriptor]; socket != nil {
				socket.handleEvent(event.readiness)
			}
		}
		l.continueTasksDueBy(readClock())

		l.mutex.Lock()
		callbacks, l.posted = l.posted, callbacks[:0]
		l.mutex.Unlock()
		for _, callback := range callbacks {
			callback()
		}
		clear(callbacks)
	}
}

func (l *loop) continueTasksDueBy(now time.Duration) {
	for len(l.deadlines) > 0 && l.deadlines.getEarliest() <= now {
		l.deadlines[0].continueTask()
	}
}

// stopWaits ends every sleep, and makes every socket operation fail from now on.
func (l *loop) stopWaits() {
	l.isStopped = true
	l.continueTasksDueBy(noDeadline)
}

// Package eventloop implements platform.Stage with goroutines and the machine's clock.
//
// Whoever gives work to an idle loop acquires it, and then either runs it or passes it to a runner goroutine. Waking a
// thread costs more than a small batch, so a goroutine that has nothing else to do runs the next stage itself
// (journal/log-stage.md). The state stage is the exception. Its speed depends on the processor's cache, so it stays on
// one thread, which runs no other stage (journal/latency-of-the-main-job.md).
package eventloop

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// Network is a platform.Network that holds its messages until Flush.
type Network interface {
	platform.Network
	Flush()
}

// Loop runs the callbacks of one stage of a replica instance, and cannot be used again after Run has returned.
// Post, Dispatch, GetStage and Done may be called from any goroutine. The other methods may be called only from the
// loop's callbacks, or before Run by the goroutine that will call it.
type Loop struct {
	id        platform.StageID
	scheduler *scheduler
	callbacks mailbox[func()]

	// batchMutex is held during each batch, so that Run can wait for the last one. It guards the remaining fields.
	batchMutex sync.Mutex
	random     *rand.Rand
	network    Network
	flush      func()
	// unreleasedPosts holds the callbacks of PostTo by target.
	unreleasedPosts [platform.StageCount][]func()

	timers        timerHeap
	timerSequence uint64
	alarm         *alarm
	// alarmDeadline is the deadline for which the alarm was set last.
	alarmDeadline time.Duration
}

var _ platform.Stage = (*Loop)(nil)

// New returns the state stage of a new set of stages, which holds no goroutine or file until Run is called.
func New() *Loop { return newScheduler().loops[platform.StageState] }

// GetStage returns the loop of another stage of the same replica.
func (l *Loop) GetStage(id platform.StageID) *Loop { return l.scheduler.loops[id] }

// SetNetwork sets the destination of Send. No other stage may use network.
func (l *Loop) SetNetwork(network Network) { l.network = network }

// SetFlush implements platform.Stage.
func (l *Loop) SetFlush(flush func()) { l.flush = flush }

// Run runs all stages in batches: first the callbacks that were posted, then the timers that are due, then the stage's
// flush function, which for l is flush. After a call of Restart or the end of ctx, it drops everything that is queued,
// waits for the running callbacks and jobs, and returns Restart's cause or ctx.Err(). It does not flush the batch that
// called Restart.
func (l *Loop) Run(ctx context.Context, flush func()) error {
	l.SetFlush(flush)
	return l.scheduler.runUntilStopped(ctx)
}

// Post runs callback on the loop, after the callbacks that were posted before it. It never blocks, so
// the caller must limit how many callbacks it has outstanding. Once the loop has stopped, callbacks
// are dropped.
func (l *Loop) Post(callback func()) {
	if l.callbacks.putItems(callback) {
		l.scheduler.wakeRunner(l)
	}
}

// Dispatch is Post for a goroutine that holds no lock and is about to wait. It runs a batch of an idle log stage
// itself. The batches of the other stages can be long, and must not delay the caller's next event.
func (l *Loop) Dispatch(callback func()) {
	if l.id != platform.StageLog {
		l.Post(callback)
	} else if l.callbacks.putItems(callback) {
		if next := l.runBatch(); next != nil {
			l.scheduler.wakeRunner(next)
		}
	}
}

// PostTo implements platform.Stage.
func (l *Loop) PostTo(target platform.StageID, callback func()) {
	l.unreleasedPosts[target] = append(l.unreleasedPosts[target], callback)
}

// Send implements platform.Network. It requires SetNetwork.
func (l *Loop) Send(to platform.NodeID, channel platform.Channel, payload []byte) {
	l.network.Send(to, channel, payload)
}

// FlushOutput implements platform.Stage.
func (l *Loop) FlushOutput() {
	if !l.IsStopped() {
		l.releasePosts(false)
		l.flushNetwork()
	}
}

// Done returns a channel that is closed when the last callback of all stages has returned. Jobs may still be running.
func (l *Loop) Done() <-chan struct{} { return l.scheduler.done }

// IsStopped reports whether the current callback is the last one, because a stage has called Restart.
func (l *Loop) IsStopped() bool { return l.scheduler.isStopped.Load() }

// Now implements platform.Loop.
func (l *Loop) Now() time.Duration { return time.Since(l.scheduler.origin) }

// WallTime implements platform.Loop. The result has no monotonic reading.
func (l *Loop) WallTime() time.Time { return time.Now().Round(0).Add(wallClockOffset) }

// Random implements platform.Loop.
func (l *Loop) Random() *rand.Rand { return l.random }

// After implements platform.Loop. Even without a delay, callback runs in a later batch or after the
// posted callbacks of the current one.
func (l *Loop) After(delay time.Duration, callback func()) {
	now := l.Now()
	l.timerSequence++
	deadline := now + min(max(delay, 0), math.MaxInt64-now)
	l.timers.addTimer(timer{deadline: deadline, sequence: l.timerSequence, callback: callback})
}

// Submit implements platform.Loop.
func (l *Loop) Submit(queue platform.Queue, run func() (completion func())) {
	l.scheduler.queues[queue].submitJob(job{run: run, submitter: l})
}

// Restart implements platform.Loop. It makes Run return the first cause that it is given.
func (l *Loop) Restart(cause error) { l.scheduler.stopStages(cause) }

func (l *Loop) hasOwnRunner() bool { return l.id == platform.StageState }

// runBatch requires that the caller has acquired l. It returns the loop that the caller holds afterwards, if any.
func (l *Loop) runBatch() (next *Loop) {
	l.batchMutex.Lock()
	defer l.batchMutex.Unlock()
	defer platform.RestartOnDamagedMemory(l)
	l.runPostedCallbacks()
	l.runDueTimers()
	if l.flush != nil && !l.IsStopped() {
		l.flush()
	}
	if l.IsStopped() {
		return nil
	}
	isBusy := l.setAlarm() || l.callbacks.hasWork()
	next = l.releasePosts(!isBusy && !l.hasOwnRunner())
	l.flushNetwork()
	if !isBusy && l.callbacks.releaseIfIdle() {
		return next
	}
	if next != nil {
		l.scheduler.wakeRunner(next)
	}
	return l
}

func (l *Loop) runPostedCallbacks() {
	for _, callback := range l.callbacks.takeItems() {
		if l.IsStopped() {
			return
		}
		callback()
	}
}

// runDueTimers reads the clock once, so timers that reschedule themselves cannot starve the loop.
func (l *Loop) runDueTimers() {
	for now := l.Now(); len(l.timers) > 0 && l.timers[0].deadline < now && !l.IsStopped(); {
		l.timers.removeFirst().callback()
	}
}

// setAlarm arranges a batch at the earliest deadline, unless that has passed.
func (l *Loop) setAlarm() (isDue bool) {
	if len(l.timers) == 0 {
		return false
	}
	deadline := l.timers[0].deadline
	delay := deadline - l.Now()
	if delay > 0 && deadline != l.alarmDeadline {
		l.alarmDeadline = deadline
		l.alarm.setDelay(delay)
	}
	return delay <= 0
}

// releasePosts passes the callbacks of PostTo to their stages, and wakes the idle ones. With mayKeep, it returns the
// first of those without its own runner instead, which the caller has then acquired.
func (l *Loop) releasePosts(mayKeep bool) (kept *Loop) {
	for id, callbacks := range l.unreleasedPosts {
		target := l.scheduler.loops[id]
		switch {
		case len(callbacks) == 0 || !target.callbacks.putItems(callbacks...):
		case mayKeep && kept == nil && !target.hasOwnRunner():
			kept = target
		default:
			l.scheduler.wakeRunner(target)
		}
		clear(callbacks)
		l.unreleasedPosts[id] = callbacks[:0]
	}
	return kept
}

func (l *Loop) flushNetwork() {
	if l.network != nil {
		l.network.Flush()
	}
}

// closeLoop waits for the running batch of a stopped loop, and frees the loop's resources.
func (l *Loop) closeLoop() {
	l.batchMutex.Lock()
	defer l.batchMutex.Unlock()
	l.timers = nil
	l.callbacks.closeQueue()
	if l.alarm != nil {
		l.alarm.closeTimer()
	}
}

// Package eventloop implements platform.Loop with goroutines and the machine's clock.
package eventloop

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

type job = func() (completion func())

// Loop runs the callbacks of one replica instance, and cannot be used again after Run has returned.
// Post and Done may be called from any goroutine. The other methods may be called only from callbacks,
// or before Run by the goroutine that will call it.
type Loop struct {
	origin    time.Time
	random    *rand.Rand
	callbacks *mailbox[func()]
	jobs      [platform.QueueCount]*mailbox[job]
	done      chan struct{}

	timers        timerHeap
	timerSequence uint64
	// alarmDeadline is the deadline for which the alarm was set last.
	alarmDeadline time.Duration

	// isStopped is also read by the goroutines that run jobs.
	isStopped atomic.Bool
	stopCause error
}

var _ platform.Loop = (*Loop)(nil)

// New returns a Loop that holds no goroutine or file until Run is called.
func New() *Loop {
	loop := &Loop{
		origin:    time.Now(),
		random:    rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		callbacks: newMailbox[func()](),
		done:      make(chan struct{}),
	}
	for queue := range loop.jobs {
		loop.jobs[queue] = newMailbox[job]()
	}
	return loop
}

// Post runs callback on the loop, after the callbacks that were posted before it. It never blocks, so
// the caller must limit how many callbacks it has outstanding. Once the loop has stopped, callbacks
// are dropped.
func (l *Loop) Post(callback func()) { l.callbacks.putItem(callback) }

// Done returns a channel that is closed when the last callback has returned. Jobs may still be running.
func (l *Loop) Done() <-chan struct{} { return l.done }

// IsStopped reports whether the current callback is the last one, because it has called Restart.
func (l *Loop) IsStopped() bool { return l.isStopped.Load() }

// Now implements platform.Loop.
func (l *Loop) Now() time.Duration { return time.Since(l.origin) }

// WallTime implements platform.Loop. The result has no monotonic reading.
func (l *Loop) WallTime() time.Time { return time.Now().Round(0).Add(wallClockOffset) }

// Random implements platform.Loop.
func (l *Loop) Random() *rand.Rand { return l.random }

// After implements platform.Loop. Even without a delay, callback runs in a later batch or after the
// posted callbacks of the current one.
func (l *Loop) After(delay time.Duration, callback func()) {
	now := l.Now()
	l.timerSequence++
	l.timers.addTimer(timer{deadline: now + min(max(delay, 0), math.MaxInt64-now), sequence: l.timerSequence, callback: callback})
}

// Submit implements platform.Loop.
func (l *Loop) Submit(queue platform.Queue, job func() (completion func())) {
	l.jobs[queue].putItem(job)
}

// Restart implements platform.Loop. It makes Run return the first cause that it is given.
func (l *Loop) Restart(cause error) {
	if !l.isStopped.Swap(true) {
		l.stopCause = cause
	}
}

// Run runs callbacks on the calling goroutine, in batches: first those that were posted, then the
// timers that are due, then flush, unless it is nil. After a call of Restart or the end of ctx, it
// drops everything that is queued, waits for the running jobs, and returns Restart's cause or
// ctx.Err(). It does not flush the batch that called Restart.
func (l *Loop) Run(ctx context.Context, flush func()) error {
	var workers sync.WaitGroup
	for _, jobs := range l.jobs {
		workers.Go(func() { l.runJobs(jobs) })
	}
	l.Restart(l.runBatches(ctx, flush))
	l.timers = nil
	l.callbacks.closeQueue()
	for _, jobs := range l.jobs {
		jobs.closeQueue()
	}
	close(l.done)
	workers.Wait()
	return l.stopCause
}

func (l *Loop) runBatches(ctx context.Context, flush func()) error {
	alarm, err := newAlarm(l.callbacks.wakeConsumer)
	if err != nil {
		return err
	}
	defer alarm.closeTimer()
	defer platform.RestartOnDamagedMemory(l)
	defer context.AfterFunc(ctx, l.callbacks.wakeConsumer)()
	for !l.IsStopped() && ctx.Err() == nil {
		l.runPostedCallbacks()
		l.runDueTimers()
		if flush != nil && !l.IsStopped() {
			flush()
		}
		if !l.IsStopped() {
			l.waitForWork(alarm)
		}
	}
	return ctx.Err()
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

func (l *Loop) waitForWork(alarm *alarm) {
	if len(l.timers) > 0 {
		deadline := l.timers[0].deadline
		delay := deadline - l.Now()
		if delay <= 0 {
			return
		}
		if deadline != l.alarmDeadline {
			l.alarmDeadline = deadline
			alarm.setDelay(delay)
		}
	}
	<-l.callbacks.signal
}

func (l *Loop) runJobs(jobs *mailbox[job]) {
	for !l.IsStopped() {
		<-jobs.signal
		for _, job := range jobs.takeItems() {
			if l.IsStopped() {
				return
			}
			if completion := job(); completion != nil {
				l.Post(completion)
			}
		}
	}
}

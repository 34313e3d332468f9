package monitoring

import (
	"sync"
	"time"
)

// probe reads a value from a source that may hang: a loop, a disk or another node. At most one read is in
// progress. Concurrent callers share it, and none waits beyond its deadline, so a source that hangs delays only
// the callers that arrive before that deadline, and accumulates no goroutines or requests.
type probe[T any] struct {
	read func() T
	// getWaitLimit, given the last value and its age, returns how long callers wait for the next read. It returns
	// false if that value is recent enough. Before the first read the value is zero and its age is very high.
	getWaitLimit func(last T, age time.Duration) (limit time.Duration, needsRead bool)

	mutex    sync.Mutex
	last     T
	lastTime time.Time
	// finished is nil unless a read is in progress.
	finished            chan struct{}
	startTime, deadline time.Time
}

// getValue returns the latest value. delay is zero if it is current, and otherwise the age of the unfinished read.
func (p *probe[T]) getValue() (value T, delay time.Duration) {
	finished, deadline := p.startRead()
	if finished != nil {
		timer := time.NewTimer(time.Until(deadline))
		defer timer.Stop()
		select {
		case <-finished:
		case <-timer.C:
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if finished != nil && finished == p.finished {
		delay = time.Since(p.startTime)
	}
	return p.last, delay
}

// startRead returns a nil channel if the last value is recent enough.
func (p *probe[T]) startRead() (finished chan struct{}, deadline time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if limit, needsRead := p.getWaitLimit(p.last, time.Since(p.lastTime)); needsRead && p.finished == nil {
		p.finished, p.startTime = make(chan struct{}), time.Now()
		p.deadline = p.startTime.Add(limit)
		go func() {
			value := p.read()
			p.mutex.Lock()
			defer p.mutex.Unlock()
			close(p.finished)
			p.last, p.lastTime, p.finished = value, time.Now(), nil
		}()
	}
	return p.finished, p.deadline
}

package execution

import (
	"fmt"
	"iter"
	"runtime/debug"
)

// maxIdleCoroutines bounds the coroutines that a pool keeps for reuse.
const maxIdleCoroutines = 64

// coroutine runs one job at a time on its own stack.
type coroutine struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
	// job is nil once it has returned.
	job func()
	// exited means that job called runtime.Goexit.
	exited bool
}

// suspendJob returns control to the caller of resumeCoroutine. Only the job may call it.
func (c *coroutine) suspendJob() { c.yield(struct{}{}) }

func (c *coroutine) runJobs(yield func(struct{}) bool) {
	c.yield = yield
	defer func() {
		if value := recover(); value != nil { // Jobs recover the panics of user code themselves.
			panic(fmt.Sprintf("%v\n%s", value, debug.Stack()))
		}
		// iter.Pull propagates runtime.Goexit to the goroutine that resumed the coroutine last.
		// Suspending here lets the pool choose a disposable goroutine for that.
		if c.job != nil {
			c.exited = true
			c.suspendJob()
		}
	}()
	for more := true; more; more = yield(struct{}{}) {
		c.job()
		c.job = nil
	}
}

// coroutinePool reuses coroutines together with their grown stacks.
type coroutinePool struct {
	idle []*coroutine
}

// acquireCoroutine returns a coroutine that starts job when it is first resumed.
func (p *coroutinePool) acquireCoroutine(job func()) *coroutine {
	if last := len(p.idle) - 1; last >= 0 {
		c := p.idle[last]
		p.idle = p.idle[:last]
		c.job = job
		return c
	}
	c := &coroutine{job: job}
	c.next, c.stop = iter.Pull(c.runJobs)
	return c
}

// resumeCoroutine runs c until its job suspends, returns or calls runtime.Goexit. It reports whether the job
// has ended, after which the caller must not use c.
func (p *coroutinePool) resumeCoroutine(c *coroutine) (ended bool) {
	c.next()
	switch {
	case c.exited:
		go c.stop()
	case c.job != nil:
		return false
	case len(p.idle) < maxIdleCoroutines:
		p.idle = append(p.idle, c)
	default:
		c.stop()
	}
	return true
}

func (p *coroutinePool) stopCoroutines() {
	for _, c := range p.idle {
		c.stop()
	}
	p.idle = nil
}

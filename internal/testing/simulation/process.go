package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// process is one run of a Factory.
type process struct {
	machine   *Machine
	world     *World
	handler   Process
	random    *rand.Rand
	startTime time.Duration
	stages    [platform.StageCount]*stage
	queues    [platform.QueueCount]jobQueue

	// isStopped is set by a crash and by Restart. From then on nothing runs and nothing is sent.
	isStopped       bool
	isPaused        bool
	pausedCallbacks []func()
}

// jobQueue holds the jobs and completions of one platform.Queue. An event takes whichever is first in
// its list, so random delays cannot change their order.
type jobQueue struct {
	jobs           []func() func()
	completions    []func()
	isJobScheduled bool
	// idleTime is when the last job has ended; see Machine.ExtendJob.
	idleTime time.Duration
}

func newProcess(machine *Machine) *process {
	world := machine.world
	p := &process{machine: machine, world: world, startTime: world.now, random: newRandom(world.random.Uint64())}
	for id := range p.stages {
		p.stages[id] = &stage{process: p, world: world}
	}
	return p
}

func (p *process) submitJob(queue platform.Queue, job func() func()) {
	q := &p.queues[queue]
	q.jobs = append(q.jobs, job)
	p.scheduleJob(q)
}

func (p *process) requestRestart(cause error) {
	if !p.isStopped {
		p.isStopped = true
		p.machine.lastError = cause
		p.world.After(0, p.restartIfRequested) // In case a test calls this outside of an event.
	}
}

func (p *process) scheduleCallback(delay time.Duration, callback func()) {
	p.world.events.pushEvent(p.world.now+delay, p, callback)
}

// dispatchCallback runs, postpones or drops a callback that is due.
func (p *process) dispatchCallback(callback func()) {
	switch {
	case p.isStopped:
	case p.isPaused:
		p.pausedCallbacks = append(p.pausedCallbacks, callback)
	default:
		callback()
	}
}

func (p *process) resumeCallbacks() {
	p.isPaused = false
	for _, callback := range p.pausedCallbacks {
		p.scheduleCallback(0, callback)
	}
	p.pausedCallbacks = nil
}

func (p *process) restartIfRequested() {
	if p.isStopped && p.machine.process == p {
		p.machine.scheduleRestart()
	}
}

func (p *process) scheduleJob(q *jobQueue) {
	if q.isJobScheduled || len(q.jobs) == 0 {
		return
	}
	q.isJobScheduled = true
	delay := max(0, q.idleTime-p.world.now) + p.machine.diskDelay + p.world.drawSkewedDelay(p.world.timing.MaxJobDelay)
	if q == &p.queues[platform.QueueLog] {
		delay += p.machine.logDelay
	}
	p.scheduleCallback(delay, func() { p.runJob(q) })
}

func (p *process) runJob(q *jobQueue) {
	q.isJobScheduled = false
	if p.machine.isDiskStalled {
		return
	}
	p.machine.jobDuration = 0
	completion := popFirst(&q.jobs)()
	q.idleTime = p.world.now + p.machine.jobDuration
	if completion != nil {
		q.completions = append(q.completions, completion)
		p.scheduleCallback(p.machine.jobDuration+p.world.drawDelay(p.world.timing.MaxCompletionDelay), func() { popFirst(&q.completions)() })
	}
	p.scheduleJob(q)
}

// popFirst removes the first element. It keeps the capacity of a list that becomes empty.
func popFirst[T any](list *[]T) T {
	var zero T
	first := (*list)[0]
	(*list)[0] = zero
	if len(*list) == 1 {
		*list = (*list)[:0]
	} else {
		*list = (*list)[1:]
	}
	return first
}

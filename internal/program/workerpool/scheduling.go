package workerpool

import (
	"errors"
	"slices"
	"time"
)

const (
	// maintenanceInterval is the resolution of the timeouts. They count intervals instead of elapsed
	// time, so that none expires because the node itself was stopped.
	maintenanceInterval = 100 * time.Millisecond
	// growthBackoff is the delay of further growth after a worker has failed to start.
	growthBackoff = time.Second
	// minSurplusJobs is the number of waiting isolated jobs from which further workers have a low priority.
	minSurplusJobs = 8
)

var (
	errStartTimeout     = errors.New("it wrote no manifest before the start timeout")
	errHeartbeatTimeout = errors.New("it wrote no heartbeat before the heartbeat timeout")
)

// takeSharedJobLocked removes the first job that is still needed from the queue of e. It returns nil if there is none.
func (p *Pool) takeSharedJobLocked(e *executable) *job {
	for len(e.queue) > 0 {
		first := e.queue[0]
		e.queue = slices.Delete(e.queue, 0, 1)
		if j := p.dropWithdrawnLocked(first); j != nil {
			return j
		}
	}
	return nil
}

// dispatchSharedLocked gives the queued jobs of e to idle workers, and arranges for more workers if
// some jobs remain.
func (p *Pool) dispatchSharedLocked(e *executable) {
	for _, w := range e.sharedWorkers {
		if w.isReady() && w.job == nil {
			w.job = p.takeSharedJobLocked(e)
			if w.job == nil {
				return
			}
			w.sendJob()
		}
	}
	switch {
	case len(e.queue) == 0:
	case len(e.sharedWorkers) == 0:
		p.startWorkerLocked(e, nil)
	case !e.growthScheduled:
		e.growthScheduled = true
		time.AfterFunc(p.getGrowthDelay(e), func() { p.growWorkers(e) })
	}
}

// getGrowthDelay rises with the number of workers, because jobs also wait when the machine has no idle core.
func (p *Pool) getGrowthDelay(e *executable) time.Duration {
	return p.config.GrowthDelay * time.Duration(len(e.sharedWorkers))
}

// growWorkers starts one more shared worker if a job has waited for the growth delay and none is starting.
func (p *Pool) growWorkers(e *executable) {
	p.mutex.Lock()
	defer p.unlockAndPost()
	e.growthScheduled = false
	isOverdue := func(j *job) bool { return time.Since(j.queuedAt) >= p.getGrowthDelay(e) }
	isStarting := func(w *worker) bool { return !w.isReady() }
	if slices.ContainsFunc(e.queue, isOverdue) && !slices.ContainsFunc(e.sharedWorkers, isStarting) &&
		p.workerCounts[tierShared] < p.config.MaxSharedWorkers &&
		(!e.isExpensive || len(e.sharedWorkers) < p.config.MaxIsolatedWorkers) && time.Since(e.lastStartFailure) >= growthBackoff {
		p.startWorkerLocked(e, nil)
	}
	p.dispatchSharedLocked(e)
}

// dispatchIsolatedLocked starts a new worker for each isolated job, up to the limit of its tier.
func (p *Pool) dispatchIsolatedLocked() {
	for tier := tierTrial; tier < tierCount; tier++ {
		for p.workerCounts[tier] < p.config.MaxIsolatedWorkers {
			j := p.isolationQueues[tier].takeJob(p.dropWithdrawnLocked)
			if j == nil {
				break
			}
			p.startIsolatedJobLocked(j)
		}
	}
}

// lastWorkerIdleTimeout keeps the executables that are only retained for audits from each occupying a process.
const lastWorkerIdleTimeout = 10 * time.Minute

// maintainWorkers enforces the start, heartbeat and idle timeouts, and frees the withdrawn tasks.
func (p *Pool) maintainWorkers() {
	p.mutex.Lock()
	defer p.unlockAndPost()
	if p.closed {
		return
	}
	p.maintenanceTimer.Reset(maintenanceInterval)
	for tier := range tierCount {
		p.isolationQueues[tier].filterJobs(p.dropWithdrawnLocked)
	}
	p.stopRetainedLocked(func(w *worker) bool {
		w.silentTime += maintenanceInterval
		return w.silentTime > p.config.IdleTimeout
	})
	for _, e := range p.executables {
		for index, w := range slices.Concat(e.sharedWorkers, e.isolatedWorkers) {
			w.silentTime += maintenanceInterval
			switch {
			case !w.isReady():
				if w.silentTime > p.config.StartTimeout {
					w.kill(errStartTimeout)
				}
			case w.job == nil:
				if w.silentTime > p.config.IdleTimeout && (index > 0 || w.silentTime > lastWorkerIdleTimeout) {
					p.removeWorkerLocked(w)
				}
			case w.silentTime > p.getHeartbeatTimeout(w.job):
				w.kill(errHeartbeatTimeout)
			}
		}
	}
}

// getHeartbeatTimeout lets a task that runs alone exceed the CPU limit even if it starves the watchdog.
func (p *Pool) getHeartbeatTimeout(j *job) time.Duration {
	if j.tier == tierSuspect {
		return p.config.HeartbeatTimeout + 2*p.config.CPULimit
	}
	return p.config.HeartbeatTimeout
}

// isSurplusLocked reports whether the new worker w only adds throughput to slow work. It then gets the cores that nothing
// else needs. One worker keeps its priority, so that such work proceeds on a busy machine.
func (p *Pool) isSurplusLocked(w *worker) bool {
	peers, _ := p.getWorkerListLocked(w)
	isSlowWork := w.executable.isExpensive
	if w.tier != tierShared {
		isSlowWork = p.isolationQueues[tierTrial].countJobs()+p.isolationQueues[tierSuspect].countJobs() >= minSurplusJobs
	}
	return isSlowWork && slices.ContainsFunc(*peers, func(other *worker) bool { return other.tier == w.tier && !other.hasLowPriority })
}

package workerpool

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

var (
	errClosed   = errors.New("the worker pool is closed")
	errReleased = errors.New("the executable was released")
)

// Pool implements platform.Executor. Its methods are safe for concurrent use.
type Pool struct {
	config Config
	// processes counts the workers whose process has not been reaped.
	processes sync.WaitGroup
	// frames holds the buffers of finished jobs, as *[]byte.
	frames sync.Pool

	// mutex guards the fields below, and every executable, worker, batch and job.
	mutex       sync.Mutex
	executables map[executableKey]*executable
	// isolationQueues holds the jobs that wait for an isolated worker. That of tierShared is empty.
	isolationQueues [tierCount]isolationQueue
	// retainedWorkers holds the isolated workers with transactionIDs, the least recently used first.
	retainedWorkers []*worker
	workerCounts    [tierCount]int
	batchCount      int
	// callbacks are posted once mutex has been released.
	callbacks        []callback
	maintenanceTimer *time.Timer
	closed           bool
}

var _ platform.Executor = (*Pool)(nil)

// callback is a function that is due, and the Config.Post of its loop.
type callback struct {
	post func(func())
	run  func()
}

// boundPool is a Pool that calls back on another loop.
type boundPool struct {
	pool *Pool
	post func(func())
}

// BindTo returns an executor that shares the pool's workers and limits, and uses post instead of Config.Post.
func (p *Pool) BindTo(post func(func())) platform.Executor { return boundPool{p, post} }

func (b boundPool) Describe(path string, done func(*programpb.Manifest, error)) {
	b.pool.addDescriber(path, describer{b.post, done})
}

func (b boundPool) Execute(path string, tasks []byte, deliver func([]*programpb.TaskResult, error)) {
	b.pool.addBatch(path, tasks, &batch{post: b.post, deliver: deliver})
}

func (b boundPool) Release(path string) { b.pool.Release(path) }

// describer is one call of Describe.
type describer struct {
	post func(func())
	done func(*programpb.Manifest, error)
}

// executableKey gives the expensive batches of a path shared workers of their own.
type executableKey struct {
	path        string
	isExpensive bool
}

// executable holds the workers and the waiting jobs of one executableKey.
type executable struct {
	executableKey
	// manifest is nil until a worker has started. describers wait for it.
	manifest   *programpb.Manifest
	describers []describer
	// queue holds the jobs that wait for a shared worker.
	queue []*job
	// sharedWorkers is ordered by age. The oldest idle one gets the next job, which keeps its cache of
	// long executions useful and lets the others time out.
	sharedWorkers   []*worker
	isolatedWorkers []*worker
	growthScheduled bool
	// lastStartFailure delays further growth.
	lastStartFailure time.Time
	// batchTimeLimit is the least time limit of a task in a batch; see recordIsolatedTimeLocked.
	batchTimeLimit time.Duration
}

// New returns a pool without workers. The caller must call Close.
func New(config Config) *Pool {
	p := &Pool{config: config.applyDefaults(), executables: map[executableKey]*executable{}}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.maintenanceTimer = time.AfterFunc(maintenanceInterval, p.maintainWorkers)
	return p
}

// Describe returns the manifest of the executable at path, and leaves a worker running for it.
func (p *Pool) Describe(path string, done func(*programpb.Manifest, error)) {
	p.addDescriber(path, describer{p.config.Post, done})
}

func (p *Pool) addDescriber(path string, d describer) {
	p.mutex.Lock()
	defer p.unlockOnLoop()
	if p.closed {
		p.callbacks = append(p.callbacks, callback{d.post, func() { d.done(nil, errClosed) }})
		return
	}
	e := p.getExecutableLocked(executableKey{path: path})
	e.describers = append(e.describers, d)
	if e.manifest != nil {
		p.answerDescribersLocked(e, nil)
	}
	if len(e.sharedWorkers) == 0 {
		p.startWorkerLocked(e, nil)
	}
}

// Execute implements platform.Executor. It copies tasks. While a suspected task runs, it delivers the
// results of the others.
func (p *Pool) Execute(path string, tasks []byte, deliver func([]*programpb.TaskResult, error)) {
	p.addBatch(path, tasks, &batch{post: p.config.Post, deliver: deliver})
}

func (p *Pool) addBatch(path string, tasks []byte, b *batch) {
	taskCount, err := protocol.CountElements(tasks)
	if len(tasks) > protocol.MaxBodyBytes {
		err = fmt.Errorf("a batch of %d bytes exceeds the limit of %d", len(tasks), protocol.MaxBodyBytes)
	}
	b.results, b.pendingCount = make([]*programpb.TaskResult, taskCount), taskCount
	var frame []byte
	if reusable, exists := p.frames.Get().(*[]byte); exists {
		frame = *reusable
	}
	frame = protocol.FinishFrame(append(protocol.BeginFrame(frame, protocol.KindBatch), tasks...))

	p.mutex.Lock()
	defer p.unlockOnLoop()
	p.batchCount++
	switch {
	case p.closed:
		p.finishBatchLocked(b, errClosed)
	case p.batchCount > p.config.MaxBatches:
		p.finishBatchLocked(b, fmt.Errorf("the limit of %d batches in progress is reached", p.config.MaxBatches))
	case err != nil || taskCount == 0:
		p.finishBatchLocked(b, err)
	default:
		e := p.getExecutableLocked(executableKey{path, b.isExpensive})
		b.sharedCount = taskCount
		j := &job{executable: e, batch: b, frame: frame, taskCount: taskCount, queuedAt: time.Now()}
		if rest := p.divertLongTasksLocked(j); rest != nil {
			e.queue = append(e.queue, rest)
		}
		p.dispatchSharedLocked(e)
	}
}

// Release stops the workers of path and forgets its manifest. Its calls in progress get an error.
func (p *Pool) Release(path string) {
	p.mutex.Lock()
	defer p.unlockOnLoop()
	for _, e := range p.executables {
		if e.path == path {
			p.releaseLocked(e, errReleased)
		}
	}
}

// Close stops all workers and waits until they have exited. Calls in progress, and later ones, get an error.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.closed = true
	p.maintenanceTimer.Stop()
	for _, e := range p.executables {
		p.releaseLocked(e, errClosed)
	}
	p.unlockOnLoop()
	p.processes.Wait()
}

func (p *Pool) getExecutableLocked(key executableKey) *executable {
	e := p.executables[key]
	if e == nil {
		e = &executable{executableKey: key}
		p.executables[key] = e
	}
	return e
}

func (p *Pool) releaseLocked(e *executable, cause error) {
	delete(p.executables, e.executableKey)
	p.failWaitingCallsLocked(e, cause)
	for _, w := range slices.Concat(e.sharedWorkers, e.isolatedWorkers) {
		if w.job != nil {
			p.finishBatchLocked(w.job.batch, cause)
		}
		p.removeWorkerLocked(w)
	}
	for _, j := range slices.Concat(p.isolationQueues[tierTrial].listJobs(), p.isolationQueues[tierSuspect].listJobs()) {
		if j.executable == e {
			p.finishBatchLocked(j.batch, cause)
		}
	}
	p.stopRetainedLocked(func(w *worker) bool { return w.executable == e })
	if !p.closed {
		p.dispatchIsolatedLocked()
	}
}

// failWaitingCallsLocked fails everything that waits for a shared worker of e.
func (p *Pool) failWaitingCallsLocked(e *executable, cause error) {
	p.answerDescribersLocked(e, cause)
	for _, j := range e.queue {
		p.finishBatchLocked(j.batch, cause)
	}
	e.queue = nil
}

func (p *Pool) answerDescribersLocked(e *executable, err error) {
	manifest := e.manifest // It is nil if err is not, because describers wait only for the first manifest.
	for _, d := range e.describers {
		p.callbacks = append(p.callbacks, callback{d.post, func() { d.done(manifest, err) }})
	}
	e.describers = nil
}

// unlockAndPost releases the mutex and posts the callbacks that became due while it was held.
func (p *Pool) unlockAndPost() { postCallbacks(p.unlockAndTakeCallbacks()) }

// unlockOnLoop is like unlockAndPost for callers on the loop, which must not wait for Post.
func (p *Pool) unlockOnLoop() {
	if callbacks := p.unlockAndTakeCallbacks(); len(callbacks) > 0 {
		go postCallbacks(callbacks)
	}
}

func (p *Pool) unlockAndTakeCallbacks() []callback {
	callbacks := p.callbacks
	p.callbacks = nil
	p.mutex.Unlock()
	return callbacks
}

func postCallbacks(callbacks []callback) {
	for _, due := range callbacks {
		due.post(due.run)
	}
}

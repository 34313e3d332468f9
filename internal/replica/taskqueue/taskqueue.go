// Package taskqueue collects tasks for user code into batches, one series per deployment and one per
// expensive program.
package taskqueue

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	maxBatchTasks    = 512
	maxBatchBytes    = 2 << 20
	maxReusableBytes = 1 << 20
	// maxRunningBatches applies to each lane.
	maxRunningBatches = 16
	// maxPacedBatches is the number of running batches below which Config.Interval alone delays a partial batch.
	maxPacedBatches = 4
	// overlapDelay is how long a partial batch otherwise waits for a running one, which may hold a slow task.
	overlapDelay = 10 * time.Millisecond
	retryDelay   = 100 * time.Millisecond
	// downloadTimeout is how long an executable may be absent before that counts as a failure. A deployment
	// needs only a majority of copies, so the other nodes download theirs while its tasks wait.
	downloadTimeout = 30 * time.Second
	// batchTasksField is the field number of TaskBatch.tasks.
	batchTasksField = 1
)

// The failure codes that the queue adds to those of workers.
const (
	// CodeDeploymentRemoved is the failure code of a task that outlives its deployment.
	CodeDeploymentRemoved = "deployment_removed"
	// CodeMachineFault is the failure code of a task that this machine cannot execute, or that DropTasks has dropped.
	CodeMachineFault = platform.CodeMachineFault
	// CodeWithdrawn is the failure code of a task that was no longer needed; see Options.
	CodeWithdrawn = platform.CodeWithdrawn
)

var errNotStored = errors.New("the executable is not yet stored on this node")

// Config holds the dependencies of a Queue.
type Config struct {
	Loop     platform.Loop
	Executor platform.Executor
	// FindExecutable returns the path of a deployment's executable if it is stored.
	FindExecutable func(deployment uint32) (string, bool)
	// IsRemoved reports whether a deployment no longer exists.
	IsRemoved func(deployment uint32) bool
	// Interval is the time between partial batches under sustained load. It may be zero.
	Interval time.Duration
	// GetLoad, unless nil, returns at least 1 while the group's work queues up. It limits very expensive programs.
	GetLoad func() float64
}

// Queue runs tasks. A batch that cannot run is retried until the queue is closed.
type Queue struct {
	config Config
	// requiredIndex and commitIndex are the last arguments of HoldUntilCommit and HandleCommit.
	requiredIndex, commitIndex uint64
	// queues has one element per deployment that has had a task.
	queues                 []*deploymentQueue
	taskCount, byteCount   int
	reviewer               Reviewer
	slowCount              int
	heldCount              int
	finishedCount          uint64
	closed                 bool
	dropsAfterMachineFault bool
	// started holds the batches that a platform.TaskExecutor has not finished.
	started            []*batch
	nextWithdrawalTime time.Duration
	// Config.GetLoad was last at least 1 at saturationTime, and workerShare applies until loadedEndTime.
	saturationTime, loadedEndTime time.Duration
	// cheapTaskCount tasks of the shared lanes have ended since countTime.
	cheapTaskCount int
	countTime      time.Duration
	// generation counts the calls of DropTasks.
	generation uint64
	// machineFault is the last error that matched platform.ErrMachineFault, at machineFaultTime. The success of
	// other batches does not clear it: they may merely need less memory.
	machineFault     error
	machineFaultTime time.Duration
}

type batch struct {
	requiredIndex uint64
	lane          *lane
	encoded       []byte
	tasks         []queuedTask
	hasDelivered  bool
	generation    uint64
	// startTime and withdraw belong to the last call of ExecuteTasks.
	startTime     time.Duration
	withdraw      func(index int, onlyIfSlow bool)
	finishedCount int
}

type queuedTask struct {
	// done is nil once the task has had its result.
	done func(*programpb.TaskResult)
	// start and end delimit the task in batch.encoded.
	start, end int
	retryCount int
	options    Options
	// code is the entry of the task's name.
	code *program
	// program counts the task, as one of its slow tasks if isSlow is set.
	program *ProgramLoad
	isSlow  bool
}

type deploymentQueue struct {
	deployment uint32
	// failure is the last error, unless a batch has succeeded since. The first one was at failingSince.
	failure      error
	failingSince time.Duration
	// programs is keyed by the name of a task.
	programs map[string]*program
	// lanes begins with the lane that the cheap programs share.
	lanes     []*lane
	taskCount int
}

// New returns an empty queue.
func New(config Config) *Queue { return &Queue{config: config} }

// EnableDropping ends the unanswered tasks of a batch with CodeMachineFault after platform.ErrMachineFault, instead
// of retrying them. It is for tasks that other replicas execute too.
func (q *Queue) EnableDropping() { q.dropsAfterMachineFault = true }

// DropTasks ends each present task with CodeMachineFault instead of starting or retrying it.
func (q *Queue) DropTasks() {
	q.generation++
	for _, d := range q.queues {
		for _, l := range d.lanes {
			if len(l.open.tasks) > 0 {
				l.sealBatch()
			}
		}
	}
}

// Add queues a copy of task. done runs on the loop, unless the queue is closed first.
func (q *Queue) Add(deployment uint32, task *programpb.Task, done func(*programpb.TaskResult)) {
	q.addTask(deployment, task, queuedTask{done: done})
}

func (q *Queue) addTask(deployment uint32, task *programpb.Task, queued queuedTask) {
	d := q.findDeploymentQueue(deployment)
	if d == nil {
		d = &deploymentQueue{deployment: deployment, programs: map[string]*program{}, lanes: []*lane{q.newLane(nil)}}
		isObsolete := func(d *deploymentQueue) bool { return d.taskCount == 0 && q.config.IsRemoved(d.deployment) }
		q.queues = append(slices.DeleteFunc(q.queues, isObsolete), d)
	}
	queued.code = d.ensureProgram(task.Kind, task.Name)
	l, maxTaskCount := q.selectLane(d, queued.code)
	if open := l.open.tasks; len(open) > 0 && (open[0].options.Class == ClassSlowStep) != (queued.options.Class == ClassSlowStep) {
		l.sealBatch()
	}
	if len(l.open.tasks) > 0 && q.requiredIndex > max(l.open.requiredIndex, q.commitIndex) {
		l.sealBatch()
	}
	l.open.requiredIndex = q.requiredIndex
	d.taskCount++
	queued.program, queued.isSlow = queued.code.ensureLoad(task.Kind, queued.options.Class), false
	queued.program.TaskCount++
	previousSize := len(l.open.encoded)
	// Unlike wire.AppendField, these direct calls let the caller's task stay on its stack.
	size := task.SizeVT()
	encoded := protowire.AppendTag(l.open.encoded, batchTasksField, protowire.BytesType)
	encoded = protowire.AppendVarint(encoded, uint64(size))
	l.open.encoded = slices.Grow(encoded, size)[:len(encoded)+size]
	_, _ = task.MarshalToSizedBufferVT(l.open.encoded[len(encoded):])
	queued.start, queued.end = len(encoded), len(l.open.encoded)
	l.open.tasks, l.open.generation = append(l.open.tasks, queued), q.generation
	q.taskCount++
	q.byteCount += len(l.open.encoded) - previousSize
	if len(l.open.tasks) >= maxTaskCount || len(l.open.encoded) >= maxBatchBytes {
		l.sealBatch()
	}
}

func (q *Queue) findDeploymentQueue(deployment uint32) *deploymentQueue {
	for _, d := range q.queues {
		if d.deployment == deployment {
			return d
		}
	}
	return nil
}

// HasTasks reports whether a deployment has unfinished tasks.
func (q *Queue) HasTasks(deployment uint32) bool {
	d := q.findDeploymentQueue(deployment)
	return d != nil && d.taskCount > 0
}

// Flush starts the batches that are due.
func (q *Queue) Flush() {
	q.sampleLoad()
	if q.taskCount == 0 {
		return
	}
	q.withdrawTasks()
	for _, d := range q.queues {
		for _, l := range d.lanes {
			if len(l.open.tasks) > 0 && l.sealed.Len() == 0 && !q.isHeld(&l.open) && q.isPartialBatchDue(l) {
				l.sealBatch()
			}
			for l.sealed.Len() > 0 && q.mayStartBatch(l) && !q.isHeld(l.sealed.Peek()) {
				l.runningCount++
				l.lastStartTime = q.config.Loop.Now()
				q.runBatch(d, q.takeBatch(l))
			}
		}
	}
}

func (q *Queue) runBatch(d *deploymentQueue, b *batch) {
	if q.closed {
		return
	}
	if q.config.IsRemoved(d.deployment) {
		q.config.Loop.After(0, func() { q.failTasks(d, b, CodeDeploymentRemoved, "the deployment was removed") })
		return
	}
	if b.generation != q.generation {
		q.config.Loop.After(0, func() { q.failTasks(d, b, CodeMachineFault, "the task was dropped") })
		return
	}
	path, isStored := q.config.FindExecutable(d.deployment)
	if !isStored {
		q.retryBatch(d, b, errNotStored)
		return
	}
	q.executeBatch(path, b, func(results []*programpb.TaskResult, err error) {
		switch {
		case err == nil:
			q.recordTaskFaults(b, results)
			q.deliverResults(d, b, results)
		case errors.Is(err, platform.ErrMachineFault):
			q.handleMachineFault(d, b, err)
		default:
			q.retryBatch(d, b, err)
		}
	})
}

func (q *Queue) handleMachineFault(d *deploymentQueue, b *batch, err error) {
	q.machineFault, q.machineFaultTime = err, q.config.Loop.Now()
	if q.dropsAfterMachineFault {
		q.failTasks(d, b, CodeMachineFault, err.Error())
	} else {
		q.retryBatch(d, b, err)
	}
}

// failTasks ends the unanswered tasks of b.
func (q *Queue) failTasks(d *deploymentQueue, b *batch, code, message string) {
	failure := &programpb.TaskResult{FailureCode: code, FailureMessage: message}
	q.deliverResults(d, b, slices.Repeat([]*programpb.TaskResult{failure}, len(b.tasks)))
}

func (q *Queue) deliverResults(d *deploymentQueue, b *batch, results []*programpb.TaskResult) {
	l := b.lane
	d.failure = nil
	// The tasks that remain after the first delivery run apart from the other batches.
	isFirstDelivery := !b.hasDelivered
	if isFirstDelivery {
		b.hasDelivered = true
		l.runningCount--
		q.byteCount -= len(b.encoded)
	}
	for i, result := range results {
		task := b.tasks[i]
		if task.done == nil || q.closed {
			continue
		}
		if result == nil {
			q.recordIsolation(b, i)
			continue
		}
		if task.isSlow {
			task.program.IsolatedCount--
			task.program.isolatedBytes -= task.end - task.start
		}
		if result.FailureCode == "" {
			q.recordTaskTime(task.code, l, time.Duration(result.WorkerTime)*time.Microsecond)
		}
		q.setSlow(&task, false)
		b.tasks[i] = queuedTask{}
		b.finishedCount++
		q.taskCount--
		d.taskCount--
		task.program.TaskCount--
		if q.needsReview(result) {
			q.holdTask(HeldTask{d.deployment, b.encoded[task.start:task.end], task}, result)
		} else {
			q.finishedCount++
			task.done(result)
		}
	}
	l.isProbing = false
	if l.owner == nil {
		q.cheapTaskCount += len(results)
	} else if isFirstDelivery {
		q.adaptShare(l, b.startTime)
	}
	isReusable := isFirstDelivery && !slices.Contains(results, nil) && cap(b.encoded) <= maxReusableBytes
	if isReusable && len(l.reusable) < maxRunningBatches {
		l.reusable = append(l.reusable, batch{encoded: b.encoded[:0], tasks: b.tasks[:0]})
	}
}

func (q *Queue) retryBatch(d *deploymentQueue, b *batch, cause error) {
	if d.failure == nil || errors.Is(d.failure, errNotStored) != errors.Is(cause, errNotStored) {
		d.failingSince = q.config.Loop.Now()
	}
	d.failure = cause
	if owner := b.lane.owner; owner != nil {
		owner.isNew, b.lane.isProbing = false, false
	}
	q.config.Loop.After(retryDelay, func() { q.runBatch(d, b) })
}

// GetBacklog returns the number and the size of the unfinished tasks.
func (q *Queue) GetBacklog() (taskCount, byteCount int) { return q.taskCount, q.byteCount }

// GetFinishedCount returns the number of tasks that have had their result.
func (q *Queue) GetFinishedCount() uint64 { return q.finishedCount }

// GetFailure returns the last error of a deployment whose batches have all failed for longer than timeout,
// or for longer than downloadTimeout if its executable is absent. It returns a machine fault at once, and for the
// duration of timeout, because the executor has already made several attempts.
func (q *Queue) GetFailure(timeout time.Duration) error {
	if q.machineFault != nil && q.config.Loop.Now()-q.machineFaultTime < timeout {
		return q.machineFault
	}
	for _, d := range q.queues {
		duration := q.config.Loop.Now() - d.failingSince
		isDownloading := errors.Is(d.failure, errNotStored) && duration <= downloadTimeout
		if d.failure != nil && duration > timeout && !isDownloading {
			return d.failure
		}
	}
	return nil
}

// Close drops every unfinished task.
func (q *Queue) Close() {
	q.closed = true
	q.withdrawAllTasks()
}

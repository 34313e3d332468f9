// Package taskqueue collects tasks for user code into batches, one series per deployment.
package taskqueue

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/fifo"
	"github.com/gendry-freight/reprise/internal/pacer"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	maxBatchTasks = 512
	maxBatchBytes = 2 << 20
	maxSpareBytes = 256 << 10
	// maxRunningBatches applies to each deployment.
	maxRunningBatches = 16
	// overlapDelay is how long a partial batch waits for a running one, which may hold a slow task.
	overlapDelay = 10 * time.Millisecond
	retryDelay   = 100 * time.Millisecond
	// batchTasksField is the field number of TaskBatch.tasks.
	batchTasksField = 1
)

// CodeDeploymentRemoved is the failure code of a task that outlives its deployment.
const CodeDeploymentRemoved = "deployment_removed"

var errNotStored = errors.New("the executable is not yet stored on this node")

// Config holds the dependencies of a Queue.
type Config struct {
	Loop     platform.Loop
	Executor platform.Executor
	// FindExecutable returns the path of a deployment's executable if it is stored.
	FindExecutable func(deployment uint32) (string, bool)
	// IsRemoved reports whether a deployment no longer exists.
	IsRemoved func(deployment uint32) bool
	// Interval is the time between partial batches under sustained load. Zero sends them at once.
	Interval time.Duration
}

// Queue runs tasks. A batch that cannot run is retried until the queue is closed.
type Queue struct {
	config Config
	// lanes has one element per deployment that has had a task.
	lanes                []*lane
	taskCount, byteCount int
	closed               bool
}

type batch struct {
	encoded []byte
	// callbacks is nil at the tasks that have had their result.
	callbacks    []func(*programpb.TaskResult)
	hasDelivered bool
}

type lane struct {
	deployment uint32
	// failure is the last error, unless a batch has succeeded since. The first one was at failingSince.
	failure      error
	failingSince time.Duration

	open, spare batch
	sealed      fifo.Queue[*batch]
	pacer       *pacer.Pacer
	// runningCount includes batches that wait for a retry.
	runningCount  int
	taskCount     int
	lastStartTime time.Duration
	timerIsSet    bool
}

// New returns an empty queue.
func New(config Config) *Queue { return &Queue{config: config} }

// Add queues a copy of task. done runs on the loop, unless the queue is closed first.
func (q *Queue) Add(deployment uint32, task *programpb.Task, done func(*programpb.TaskResult)) {
	l := q.findLane(deployment)
	if l == nil {
		l = &lane{deployment: deployment, pacer: pacer.New(q.config.Loop, q.config.Interval, 8)}
		q.lanes = append(slices.DeleteFunc(q.lanes, func(l *lane) bool { return l.taskCount == 0 && q.config.IsRemoved(l.deployment) }), l)
	}
	l.taskCount++
	previousSize := len(l.open.encoded)
	// Unlike wire.AppendField, these direct calls let the caller's task stay on its stack.
	size := task.SizeVT()
	encoded := protowire.AppendVarint(protowire.AppendTag(l.open.encoded, batchTasksField, protowire.BytesType), uint64(size))
	l.open.encoded = slices.Grow(encoded, size)[:len(encoded)+size]
	_, _ = task.MarshalToSizedBufferVT(l.open.encoded[len(encoded):])
	l.open.callbacks = append(l.open.callbacks, done)
	q.taskCount++
	q.byteCount += len(l.open.encoded) - previousSize
	if len(l.open.callbacks) == maxBatchTasks || len(l.open.encoded) >= maxBatchBytes {
		l.seal()
	}
}

func (q *Queue) findLane(deployment uint32) *lane {
	for _, l := range q.lanes {
		if l.deployment == deployment {
			return l
		}
	}
	return nil
}

// HasTasks reports whether a deployment has unfinished tasks.
func (q *Queue) HasTasks(deployment uint32) bool {
	l := q.findLane(deployment)
	return l != nil && l.taskCount > 0
}

// seal continues with the buffers of a finished batch, which are still in the processor's cache.
func (l *lane) seal() {
	l.sealed.Push(new(l.open))
	l.open, l.spare = l.spare, batch{}
}

// Flush starts the batches that are due.
func (q *Queue) Flush() {
	if q.taskCount == 0 {
		return
	}
	for _, l := range q.lanes {
		if len(l.open.callbacks) > 0 && l.sealed.Len() == 0 && q.isPartialBatchDue(l) {
			l.seal()
		}
		for l.sealed.Len() > 0 && l.runningCount < maxRunningBatches {
			l.runningCount++
			l.lastStartTime = q.config.Loop.Now()
			q.run(l, l.sealed.Pop())
		}
	}
}

func (q *Queue) isPartialBatchDue(l *lane) bool {
	if l.runningCount == 0 {
		return l.pacer.TryAcquire(len(l.open.callbacks))
	}
	delay := l.lastStartTime + overlapDelay - q.config.Loop.Now()
	if delay > 0 && !l.timerIsSet {
		l.timerIsSet = true
		q.config.Loop.After(delay, func() { l.timerIsSet = false })
	}
	return delay <= 0
}

func (q *Queue) run(l *lane, b *batch) {
	if q.closed {
		return
	}
	if q.config.IsRemoved(l.deployment) {
		failure := &programpb.TaskResult{FailureCode: CodeDeploymentRemoved, FailureMessage: "the deployment was removed"}
		q.config.Loop.After(0, func() { q.deliver(l, b, slices.Repeat([]*programpb.TaskResult{failure}, len(b.callbacks))) })
		return
	}
	path, isStored := q.config.FindExecutable(l.deployment)
	if !isStored {
		q.retry(l, b, errNotStored)
		return
	}
	q.config.Executor.Execute(path, b.encoded, func(results []*programpb.TaskResult, err error) {
		if err != nil {
			q.retry(l, b, err)
			return
		}
		q.deliver(l, b, results)
	})
}

func (q *Queue) deliver(l *lane, b *batch, results []*programpb.TaskResult) {
	l.failure = nil
	// The tasks that remain after the first delivery run apart from the other batches.
	isFirstDelivery := !b.hasDelivered
	if isFirstDelivery {
		b.hasDelivered = true
		l.runningCount--
		q.byteCount -= len(b.encoded)
	}
	for i, result := range results {
		if done := b.callbacks[i]; done != nil && result != nil && !q.closed {
			b.callbacks[i] = nil
			q.taskCount--
			l.taskCount--
			done(result)
		}
	}
	if isFirstDelivery && !slices.Contains(results, nil) && cap(b.encoded) <= maxSpareBytes {
		l.spare = batch{encoded: b.encoded[:0], callbacks: b.callbacks[:0]}
	}
}

func (q *Queue) retry(l *lane, b *batch, cause error) {
	if l.failure == nil {
		l.failingSince = q.config.Loop.Now()
	}
	l.failure = cause
	q.config.Loop.After(retryDelay, func() { q.run(l, b) })
}

// GetBacklog returns the number and the size of the unfinished tasks.
func (q *Queue) GetBacklog() (taskCount, byteCount int) { return q.taskCount, q.byteCount }

// GetFailure returns the last error of a deployment whose batches have all failed for longer than tolerance.
func (q *Queue) GetFailure(tolerance time.Duration) error {
	for _, l := range q.lanes {
		if l.failure != nil && q.config.Loop.Now()-l.failingSince > tolerance {
			return l.failure
		}
	}
	return nil
}

// Close drops every unfinished task.
func (q *Queue) Close() { q.closed = true }

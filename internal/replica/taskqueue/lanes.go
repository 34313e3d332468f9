package taskqueue

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/pacer"
)

// A batch ends with its last task, so an expensive program gets batches of its own, and delays only itself. A worker's
// time is known only per batch. All programs of a long batch therefore count as expensive, until their own batches
// show otherwise. So does a program that has not run yet.

const (
	// minExpensiveTime is the worker time per task from which a program is expensive.
	minExpensiveTime = 100 * time.Microsecond
	// From minVeryExpensiveTime, it also gets workers and log entries of its own.
	minVeryExpensiveTime = 2 * time.Millisecond
	// initialTaskTime is assumed for a new program, and isolatedTaskTime for a task that outlasts its batch.
	initialTaskTime  = 500 * time.Microsecond
	isolatedTaskTime = 50 * time.Millisecond
	// taskTimeSmoothing is the weight of the average against a shorter task.
	taskTimeSmoothing = 8
	// separationPeriod is for how long a program keeps its lane after a long batch of its own.
	separationPeriod = time.Second
	// An expensive program runs up to maxExpensiveBatches batches of about targetBatchTime, with at least minBatchTasks.
	maxExpensiveBatches = 8
	targetBatchTime     = 16 * time.Millisecond
	minBatchTasks       = 4
	// maxNewBatches applies from the end of the first task of a program until that of its next batch.
	maxNewBatches = 2
)

// lane is a series of batches.
type lane struct {
	// owner is nil for the shared lane.
	owner *program
	open  batch
	// reusable holds the buffers of finished batches.
	reusable []batch
	sealed   fifo.Queue[*batch]
	pacer    *pacer.Pacer
	// runningCount includes batches that wait for a retry.
	runningCount  int
	lastStartTime time.Duration
	lastEndTime   time.Duration
	share         workerShare
	timerIsSet    bool
	// isProbing is set while the first task of owner runs alone.
	hasStarted, isProbing bool
}

func (q *Queue) newLane(owner *program) *lane {
	return &lane{pacer: pacer.New(q.config.Loop, q.config.Interval, 8), owner: owner}
}

// isVeryExpensive requires evidence from the program's own batches. p may be nil.
func (p *program) isVeryExpensive() bool {
	return p != nil && p.taskTime >= minVeryExpensiveTime && p.separationEndTime != 0
}

// IsVeryExpensive reports whether the task of result, like the others with its name, has taken milliseconds.
func (q *Queue) IsVeryExpensive(deployment uint32, name string, result *programpb.TaskResult) bool {
	return result.WorkerTime > 0 && q.findProgram(deployment, name).isVeryExpensive()
}

// selectLane returns the lane for the next task of p, and the size of a full batch.
func (q *Queue) selectLane(d *deploymentQueue, p *program) (selected *lane, maxTaskCount int) {
	if p.taskTime < minExpensiveTime && p.separationEndTime == 0 {
		return d.lanes[0], maxBatchTasks
	}
	if p.lane == nil {
		p.lane = q.newLane(p)
		d.lanes = append(d.lanes, p.lane)
	}
	return p.lane, q.getBatchSize(p)
}

func (q *Queue) getBatchSize(p *program) int {
	minCount := minBatchTasks
	if q.isShareLimited(p) {
		minCount = 1 // The replicas replay a batch at the same time, which must be short.
	}
	return min(maxBatchTasks, max(minCount, int(targetBatchTime/max(1, p.taskTime))))
}

// recordTaskTime is called for each task of p, which has run in l.
func (q *Queue) recordTaskTime(p *program, l *lane, taskTime time.Duration) {
	if l.isProbing && taskTime < targetBatchTime {
		return // One short task is too little to measure.
	}
	if p.isNew {
		p.taskTime, p.isNew = 0, false
	}
	p.taskTime = max(taskTime, p.taskTime+(taskTime-p.taskTime)/taskTimeSmoothing)
	switch {
	case l != p.lane:
	case taskTime >= minExpensiveTime:
		p.separationEndTime = q.config.Loop.Now() + separationPeriod
	case q.config.Loop.Now() >= p.separationEndTime:
		p.separationEndTime = 0
	}
}

// sealBatch continues with the buffers of a finished batch, which are still in the processor's cache.
func (l *lane) sealBatch() {
	l.open.lane = l
	l.sealed.Push(new(l.open))
	l.open = batch{}
	if last := len(l.reusable) - 1; last >= 0 {
		l.open, l.reusable = l.reusable[last], l.reusable[:last]
	}
}

// takeBatch removes the next batch of l. It splits one that was sealed before its program proved to be very expensive.
// The first task of a program runs alone, because the workers isolate a batch of slow tasks all at once.
func (q *Queue) takeBatch(l *lane) *batch {
	rest, maxTaskCount := l.sealed.Peek(), maxBatchTasks
	if p := l.owner; p.isVeryExpensive() {
		maxTaskCount = q.getBatchSize(p)
	} else if p != nil && p.isNew && !l.hasStarted {
		maxTaskCount, l.isProbing = 1, true
	}
	l.hasStarted = true
	if len(rest.tasks) <= maxTaskCount {
		return l.sealed.Pop()
	}
	return rest.splitTasks(maxTaskCount)
}

// splitTasks moves the first taskCount tasks of b, which has not started, to a new batch.
func (b *batch) splitTasks(taskCount int) *batch {
	first, byteCount := *b, b.tasks[taskCount-1].end
	first.encoded, first.tasks = b.encoded[:byteCount:byteCount], b.tasks[:taskCount:taskCount]
	b.encoded, b.tasks = b.encoded[byteCount:], b.tasks[taskCount:]
	for index := range b.tasks {
		b.tasks[index].start -= byteCount
		b.tasks[index].end -= byteCount
	}
	return &first
}

func (q *Queue) isPartialBatchDue(l *lane) bool {
	if l.runningCount < maxPacedBatches {
		return l.pacer.TryAcquire(len(l.open.tasks), false)
	}
	delay := l.lastStartTime + overlapDelay - q.config.Loop.Now()
	if delay > 0 && !l.timerIsSet {
		l.timerIsSet = true
		q.config.Loop.After(delay, func() { l.timerIsSet = false })
	}
	return delay <= 0
}

package taskqueue

import (
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// Reviewer can withhold the results of workers from the callbacks of their tasks.
type Reviewer interface {
	NeedsReview(*programpb.TaskResult) bool
	// ReviewResult leads to one call of AcceptResult or RetryTask. task.Encoded is valid only during the call.
	ReviewResult(task HeldTask, result *programpb.TaskResult)
}

// HeldTask is a task whose result is under review.
type HeldTask struct {
	Deployment uint32
	// Encoded is a programpb.Task.
	Encoded []byte
	// RetryCount counts the earlier calls of RetryTask.
	RetryCount int
	done       func(*programpb.TaskResult)
}

func (t HeldTask) decodeTask() *programpb.Task {
	task := &programpb.Task{}
	_ = task.UnmarshalVTUnsafe(t.Encoded) // Add has encoded it.
	return task
}

// DescribeTask names the user code and the transaction of the task.
func (t HeldTask) DescribeTask() string {
	task := t.decodeTask()
	return fmt.Sprintf("%q in transaction %q", task.Name, task.TransactionId)
}

// SetReviewer passes each further result of a worker to reviewer first.
func (q *Queue) SetReviewer(reviewer Reviewer) { q.reviewer = reviewer }

// GetHeldCount returns the number of tasks under review, which GetBacklog omits.
func (q *Queue) GetHeldCount() int { return q.heldCount }

// AcceptResult ends the review of task, and passes result to its callback.
func (q *Queue) AcceptResult(task HeldTask, result *programpb.TaskResult) {
	q.heldCount--
	q.finishedCount++
	task.done(result)
}

// RetryTask ends the review of task, and executes it again. GetFailure reports machineFault, unless it is nil.
func (q *Queue) RetryTask(task HeldTask, machineFault error) {
	var delay time.Duration
	if machineFault != nil {
		q.machineFault, q.machineFaultTime, delay = machineFault, q.config.Loop.Now(), retryDelay
	}
	q.config.Loop.After(delay, func() {
		q.heldCount--
		q.addTask(task.Deployment, task.decodeTask(), queuedTask{done: task.done, retryCount: task.RetryCount + 1})
	})
}

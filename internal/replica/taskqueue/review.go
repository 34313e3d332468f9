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
	queued  queuedTask
}

// GetRetryCount returns the number of earlier calls of RetryTask.
func (t HeldTask) GetRetryCount() int { return t.queued.retryCount }

// IsNeeded is Options.IsNeeded, or true.
func (t HeldTask) IsNeeded(age time.Duration) bool { return t.queued.isNeeded(age) }

func (q *Queue) needsReview(result *programpb.TaskResult) bool {
	code := result.FailureCode
	return q.reviewer != nil && code != CodeDeploymentRemoved && code != CodeWithdrawn && q.reviewer.NeedsReview(result)
}

func (q *Queue) holdTask(task HeldTask, result *programpb.TaskResult) {
	q.heldCount++
	q.setSlow(&task.queued, result.FailureCode != "")
	q.reviewer.ReviewResult(task, result)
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
	q.setSlow(&task.queued, false)
	task.queued.done(result)
}

// RetryTask ends the review of task, and executes it again. GetFailure reports machineFault, unless it is nil.
func (q *Queue) RetryTask(task HeldTask, machineFault error) {
	var delay time.Duration
	if machineFault != nil {
		q.machineFault, q.machineFaultTime, delay = machineFault, q.config.Loop.Now(), retryDelay
	}
	q.config.Loop.After(delay, func() {
		q.heldCount--
		q.setSlow(&task.queued, false)
		task.queued.retryCount++
		q.addTask(task.Deployment, task.decodeTask(), task.queued)
	})
}

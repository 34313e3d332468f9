package taskqueue

import (
	"errors"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// WithdrawalInterval is the age from which, and the interval at which, Options.IsNeeded is called.
const WithdrawalInterval = 250 * time.Millisecond

// Options are the optional properties of a task.
type Options struct {
	// IsNeeded gets the time since the task was passed to the executor. Once it has returned false, the task ends with
	// CodeWithdrawn instead of being started. It must not use the Queue.
	IsNeeded func(age time.Duration) bool
	// IsSuspect keeps a machine fault of the task from GetFailure, because the task has failed on another machine too.
	IsSuspect bool
	Class     Class
}

// AddWithOptions is Add for a task with options.
func (q *Queue) AddWithOptions(
	deployment uint32, task *programpb.Task, options Options, done func(*programpb.TaskResult),
) {
	q.addTask(deployment, task, queuedTask{done: done, options: options})
}

func (t *queuedTask) isNeeded(age time.Duration) bool {
	return t.options.IsNeeded == nil || t.options.IsNeeded(age)
}

func (q *Queue) executeBatch(path string, b *batch, deliver func([]*programpb.TaskResult, error)) {
	b.startTime = q.config.Loop.Now()
	executor, endsSingleTasks := q.config.Executor.(platform.TaskExecutor)
	if !endsSingleTasks {
		q.config.Executor.Execute(path, b.encoded, deliver)
		return
	}
	q.started = append(q.started, b)
	b.withdraw = executor.ExecuteTasks(path, b.encoded, b.lane.owner.isVeryExpensive(), func(results []*programpb.TaskResult, err error) {
		deliver(results, err)
		if err != nil || b.finishedCount == len(b.tasks) {
			q.started = slices.DeleteFunc(q.started, func(other *batch) bool { return other == b })
		}
	})
}

func (q *Queue) withdrawTasks() {
	now := q.config.Loop.Now()
	if now < q.nextWithdrawalTime {
		return
	}
	q.nextWithdrawalTime = now + WithdrawalInterval
	for _, b := range q.started {
		age := now - b.startTime
		if age < WithdrawalInterval {
			break
		}
		for i := range b.tasks {
			if task := &b.tasks[i]; !task.isNeeded(age) {
				b.withdraw(i, false)
			}
		}
	}
}

// withdrawAllTasks keeps the tasks of a closed queue from occupying the workers.
func (q *Queue) withdrawAllTasks() {
	for _, b := range q.started {
		for i := range b.tasks {
			b.withdraw(i, false)
		}
	}
	q.started = nil
}

// recordTaskFaults leaves the judgment to the Reviewer, if there is one.
func (q *Queue) recordTaskFaults(b *batch, results []*programpb.TaskResult) {
	for i, result := range results {
		if result.GetFailureCode() == CodeMachineFault && q.reviewer == nil && !b.tasks[i].options.IsSuspect {
			q.machineFault, q.machineFaultTime = errors.New(result.FailureMessage), q.config.Loop.Now()
		}
	}
}

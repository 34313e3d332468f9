package workerpool

import (
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// A long transaction with one slow step can never rebuild its cached execution in a shared worker. The pool therefore
// retains the isolated worker that has that execution, and gives it the transaction's further steps.

// maxRetainedWorkers bounds Pool.retainedWorkers.
const maxRetainedWorkers = 32

// retainWorkerLocked keeps an isolated worker that has finished j, if it may have cached the execution.
func (p *Pool) retainWorkerLocked(w *worker, j *job, result *programpb.TaskResult) (isRetained bool) {
	var step programpb.Step
	if j.tier != tierSuspect || !execution.UsesCache(j.first) || step.UnmarshalVTUnsafe(result.Step) != nil ||
		len(step.Completion) > 0 {
		return false
	}
	if len(p.retainedWorkers) == maxRetainedWorkers {
		oldest := p.retainedWorkers[0]
		p.stopRetainedLocked(func(other *worker) bool { return other == oldest })
	}
	p.unlistWorkerLocked(w)
	w.transactionID = strings.Clone(j.first.TransactionId)
	p.retainedWorkers = append(p.retainedWorkers, w)
	return true
}

// stopRetainedLocked stops the retained workers for which isObsolete returns true.
func (p *Pool) stopRetainedLocked(isObsolete func(*worker) bool) {
	p.retainedWorkers = slices.DeleteFunc(p.retainedWorkers, func(w *worker) bool {
		if isObsolete(w) {
			w.removed = true
			w.kill(errRemoved)
		}
		return w.removed
	})
}

// findRetainedLocked returns the index of the retained worker for task, or -1.
func (p *Pool) findRetainedLocked(e *executable, task *programpb.Task) int {
	return slices.IndexFunc(p.retainedWorkers, func(w *worker) bool {
		return w.executable == e && w.transactionID == task.TransactionId && execution.UsesCache(task)
	})
}

// divertLongTasksLocked isolates the tasks of a new job that have a retained worker. It returns a job with the other
// tasks, or nil.
func (p *Pool) divertLongTasksLocked(j *job) *job {
	if len(p.retainedWorkers) == 0 {
		return j
	}
	others := slices.DeleteFunc(j.listUnansweredTasks(), func(task unansweredTask) bool {
		hasWorker := p.findRetainedLocked(j.executable, task.header) >= 0
		if hasWorker {
			p.requeueTasksLocked(j, []unansweredTask{task}, tierSuspect)
		}
		return hasWorker
	})
	if len(others) == j.taskCount {
		return j
	}
	p.dispatchIsolatedLocked()
	p.deliverResultsLocked(j.batch)
	if len(others) == 0 {
		return nil
	}
	return j.selectTasks(others, tierShared)
}

// reuseRetainedLocked gives an isolated job to the retained worker of its transaction, if there is one.
func (p *Pool) reuseRetainedLocked(j *job) (isReused bool) {
	index := p.findRetainedLocked(j.executable, j.first)
	if index < 0 || j.tier != tierSuspect {
		return false
	}
	w := p.retainedWorkers[index]
	p.retainedWorkers = slices.Delete(p.retainedWorkers, index, index+1)
	p.listWorkerLocked(w)
	w.job, w.isReused = j, true
	w.sendJob()
	return true
}

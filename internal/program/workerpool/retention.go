package workerpool

import (
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

// A long transaction with one slow step can never rebuild its cached execution in a shared worker. The pool therefore
// retains the isolated worker that has that execution, and gives it the transaction's further steps. Beyond
// maxRetainedWorkers, several transactions share one.

const (
	// maxRetainedWorkers bounds Pool.retainedWorkers.
	maxRetainedWorkers = 32
	// maxRetainedTransactions exceeds what the cache of one worker can hold.
	maxRetainedTransactions = 4096
)

// retainWorkerLocked keeps an isolated worker that has finished j, if it may have cached any execution.
func (p *Pool) retainWorkerLocked(w *worker, j *job, result *programpb.TaskResult) (isRetained bool) {
	var step programpb.Step
	if step.UnmarshalVTUnsafe(result.Step) != nil || len(step.Completion) > 0 {
		delete(w.transactionIDs, j.first.TransactionId)
	}
	if len(w.transactionIDs) == 0 {
		return false
	}
	p.unlistWorkerLocked(w)
	return true
}

// stopRetainedLocked stops the idle retained workers for which isObsolete returns true.
func (p *Pool) stopRetainedLocked(isObsolete func(*worker) bool) {
	p.retainedWorkers = slices.DeleteFunc(p.retainedWorkers, func(w *worker) bool {
		if w.job == nil && isObsolete(w) {
			w.removed = true
			w.kill(errRemoved)
		}
		return w.removed
	})
}

// findRetainedLocked returns the index of the retained worker for task, or -1.
func (p *Pool) findRetainedLocked(e *executable, task *programpb.Task) int {
	return slices.IndexFunc(p.retainedWorkers, func(w *worker) bool {
		return w.executable.path == e.path && w.transactionIDs[task.TransactionId] && execution.UsesCache(task)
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

// startIsolatedJobLocked gives j to the retained worker of its transaction, if there is one.
func (p *Pool) startIsolatedJobLocked(j *job) {
	if j.tier != tierSuspect || !execution.UsesCache(j.first) {
		p.startWorkerLocked(j.executable, j)
		return
	}
	w := p.takeRetainedLocked(j)
	switch {
	case w == nil:
		surplusCount := len(p.retainedWorkers) + 1 - maxRetainedWorkers
		p.stopRetainedLocked(func(*worker) bool {
			surplusCount--
			return surplusCount >= 0
		})
		w = p.startWorkerLocked(j.executable, j)
	case w.job != nil:
		w.waitingJobs = append(w.waitingJobs, j)
	default:
		p.listWorkerLocked(w)
		w.job, w.isReused = j, true
		w.sendJob()
	}
	if w.transactionIDs == nil || len(w.transactionIDs) == maxRetainedTransactions {
		w.transactionIDs = map[string]bool{}
	}
	w.transactionIDs[strings.Clone(j.first.TransactionId)] = true
	p.retainedWorkers = append(p.retainedWorkers, w)
}

// takeRetainedLocked removes the worker for j from Pool.retainedWorkers. It returns nil if j gets a new process.
func (p *Pool) takeRetainedLocked(j *job) *worker {
	index := p.findRetainedLocked(j.executable, j.first)
	if index < 0 && len(p.retainedWorkers) >= maxRetainedWorkers {
		index = slices.IndexFunc(p.retainedWorkers, func(w *worker) bool { return w.executable.path == j.executable.path && w.job == nil })
	}
	if index < 0 || j.needsNewProcess {
		return nil
	}
	w := p.retainedWorkers[index]
	p.retainedWorkers = slices.Delete(p.retainedWorkers, index, index+1)
	return w
}

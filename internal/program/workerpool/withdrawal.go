package workerpool

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

var _, _ platform.TaskExecutor = (*Pool)(nil), boundPool{}

// ExecuteTasks implements platform.TaskExecutor.
func (p *Pool) ExecuteTasks(
	path string, tasks []byte, deliver func([]*programpb.TaskResult, error),
) (withdraw func(index int)) {
	return boundPool{p, p.config.Post}.ExecuteTasks(path, tasks, deliver)
}

func (bound boundPool) ExecuteTasks(
	path string, tasks []byte, deliver func([]*programpb.TaskResult, error),
) (withdraw func(index int)) {
	p, b := bound.pool, &batch{post: bound.post, deliver: deliver, endsSingleTasks: true}
	p.addBatch(path, tasks, b)
	return func(index int) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if b.withdrawn == nil {
			b.withdrawn = make([]bool, len(b.results))
		}
		b.withdrawn[index] = true
	}
}

func (j *job) hasWithdrawnTask() bool {
	for index := j.answeredCount; j.batch.withdrawn != nil && index < j.taskCount; index++ {
		if j.batch.withdrawn[j.getBatchIndex(index)] {
			return true
		}
	}
	return false
}

// dropWithdrawnLocked answers the withdrawn tasks of a job that has no worker. It returns a job with the other
// tasks, or nil if there are none or the batch is finished.
func (p *Pool) dropWithdrawnLocked(j *job) *job {
	b := j.batch
	if b.finished {
		return nil
	}
	if !j.hasWithdrawnTask() {
		return j
	}
	dropped := &job{batch: b, isolated: j.isolated}
	needed := slices.DeleteFunc(j.listUnansweredTasks(), func(task unansweredTask) bool {
		if b.withdrawn[task.batchIndex] {
			dropped.batchIndexes = append(dropped.batchIndexes, task.batchIndex)
			dropped.addResult(&programpb.TaskResult{FailureCode: platform.CodeWithdrawn})
		}
		return b.withdrawn[task.batchIndex]
	})
	p.deliverResultsLocked(b)
	if len(needed) == 0 {
		return nil
	}
	return j.selectTasks(needed, j.isolated)
}

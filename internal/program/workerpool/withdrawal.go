package workerpool

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

var _, _ platform.TaskExecutor = (*Pool)(nil), boundPool{}

// ExecuteTasks implements platform.TaskExecutor.
func (p *Pool) ExecuteTasks(
	path string, tasks []byte, isExpensive bool, deliver func([]*programpb.TaskResult, error),
) (withdraw func(index int, onlyIfSlow bool)) {
	return boundPool{p, p.config.Post}.ExecuteTasks(path, tasks, isExpensive, deliver)
}

func (bound boundPool) ExecuteTasks(
	path string, tasks []byte, isExpensive bool, deliver func([]*programpb.TaskResult, error),
) (withdraw func(index int, onlyIfSlow bool)) {
	p, b := bound.pool, &batch{post: bound.post, deliver: deliver, endsSingleTasks: true, isExpensive: isExpensive}
	p.addBatch(path, tasks, b)
	return func(index int, onlyIfSlow bool) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if b.withdrawn == nil {
			b.withdrawn = make([]withdrawal, len(b.results))
		}
		level := withdrawnAlways
		if onlyIfSlow {
			level = withdrawnIfSlow
		}
		b.withdrawn[index] = max(b.withdrawn[index], level)
	}
}

type withdrawal uint8

const (
	withdrawnIfSlow withdrawal = iota + 1
	withdrawnAlways
)

func (j *job) isWithdrawn(batchIndex int) bool {
	level := j.batch.withdrawn[batchIndex]
	return level == withdrawnAlways || level == withdrawnIfSlow && j.tier == tierSuspect
}

func (j *job) hasWithdrawnTask() bool {
	for index := j.answeredCount; j.batch.withdrawn != nil && index < j.taskCount; index++ {
		if j.isWithdrawn(j.getBatchIndex(index)) {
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
	dropped := &job{batch: b, tier: j.tier}
	needed := slices.DeleteFunc(j.listUnansweredTasks(), func(task unansweredTask) bool {
		if j.isWithdrawn(task.batchIndex) {
			dropped.batchIndexes = append(dropped.batchIndexes, task.batchIndex)
			dropped.addResult(&programpb.TaskResult{FailureCode: platform.CodeWithdrawn})
		}
		return j.isWithdrawn(task.batchIndex)
	})
	p.deliverResultsLocked(b)
	if len(needed) == 0 {
		return nil
	}
	return j.selectTasks(needed, j.tier)
}

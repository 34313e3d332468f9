package workerpool

import (
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// maxIsolatedAttempts bounds how often a task runs alone while its workers are killed from outside.
const maxIsolatedAttempts = 5

// unansweredTask is a task of an interrupted job.
type unansweredTask struct {
	batchIndex int
	encoded    []byte
	// header has the kind and the name, which identify the user code that the task runs.
	header *programpb.Task
}

// recoverJobLocked continues a job whose worker has ended.
func (p *Pool) recoverJobLocked(j *job, exit exitReport) {
	if j.tier == tierSuspect {
		p.classifyIsolatedExitLocked(j, exit)
		return
	}
	tasks := j.listUnansweredTasks()
	if !j.unbuffered && !exit.reportedByWorker {
		// The worker took finished results with it, so the interrupted task is unknown.
		p.requeueTasksLocked(j, tasks, j.tier)
		return
	}
	suspect, rest := tasks[0], tasks[1:]
	p.requeueTasksLocked(j, tasks[:1], tierSuspect)

	// From its second suspect on, a batch's further tasks of the same program are isolated as a group.
	// Otherwise each of many looping tasks would end a shared worker.
	var similar, others []unansweredTask
	j.batch.suspectCount++
	for _, task := range rest {
		if j.batch.suspectCount > 1 && task.header.Kind == suspect.header.Kind && task.header.Name == suspect.header.Name {
			similar = append(similar, task)
		} else {
			others = append(others, task)
		}
	}
	p.requeueTasksLocked(j, similar, tierTrial)
	p.requeueTasksLocked(j, others, j.tier)
	p.deliverResultsLocked(j.batch)
}

// recordIsolatedTimeLocked takes the time of a task that has succeeded in isolation. Further workers of expensive programs
// let such tasks finish in their batches, because each isolation costs an interrupted attempt and two new processes.
func (p *Pool) recordIsolatedTimeLocked(e *executable, taskTime time.Duration) {
	if maxLimit := p.config.CPULimit / expensiveTimeDivisor; e.isExpensive && taskTime < maxLimit {
		e.batchTimeLimit = max(e.batchTimeLimit, min(maxLimit, timeLimitFactor*taskTime))
	}
}

// classifyIsolatedExitLocked handles the end of a worker that executed one task alone.
func (p *Pool) classifyIsolatedExitLocked(j *job, exit exitReport) {
	if exit.failure != nil {
		task := j.listUnansweredTasks()[0].header
		p.config.Logger.Warn("a task exhausted its worker", "executable", j.executable.path,
			"name", task.Name, "transaction", task.TransactionId, "code", exit.failure.FailureCode)
		j.addResult(exit.failure)
		p.deliverResultsLocked(j.batch)
		return
	}
	j.attemptCount++
	if j.attemptCount == maxIsolatedAttempts {
		p.failIsolatedJobLocked(j, fmt.Errorf(
			"%d workers in a row ended for a reason outside their task, the last with: %s",
			j.attemptCount, exit.description))
		return
	}
	p.isolationQueues[j.tier].addJob(j, true)
}

// failIsolatedJobLocked ends j, or its whole batch, with a machine fault. The shared workers may still be working.
func (p *Pool) failIsolatedJobLocked(j *job, cause error) {
	task := j.listUnansweredTasks()[0].header
	err := fmt.Errorf("%w of %q in transaction %q: %w", platform.ErrMachineFault, task.Name, task.TransactionId, cause)
	if !j.batch.endsSingleTasks {
		p.finishBatchLocked(j.batch, err)
		return
	}
	for j.answeredCount < j.taskCount {
		j.addResult(&programpb.TaskResult{FailureCode: platform.CodeMachineFault, FailureMessage: err.Error()})
	}
	p.deliverResultsLocked(j.batch)
}

func (j *job) listUnansweredTasks() []unansweredTask {
	var tasks []unansweredTask
	list := j.frame[protocol.HeaderBytes:]
	for jobIndex := range j.taskCount {
		var encoded []byte
		encoded, list, _ = protocol.CutElement(list) // submitBatch has checked the list.
		if jobIndex >= j.answeredCount {
			header := &programpb.Task{}
			_ = header.UnmarshalVTUnsafe(encoded) // The worker rejects a malformed task.
			tasks = append(tasks, unansweredTask{j.getBatchIndex(jobIndex), encoded, header})
		}
	}
	return tasks
}

// requeueTasksLocked queues tasks of an interrupted job as a new, unbuffered job.
func (p *Pool) requeueTasksLocked(interrupted *job, tasks []unansweredTask, tier tier) {
	if len(tasks) == 0 {
		return
	}
	e, j := interrupted.executable, interrupted.selectTasks(tasks, tier)
	if tier != tierShared && interrupted.tier == tierShared {
		j.batch.sharedCount -= len(tasks)
	}
	if tier != tierShared {
		p.isolationQueues[j.tier].addJob(j, false)
	} else {
		e.queue = slices.Insert(e.queue, 0, j)
	}
}

// selectTasks returns a new, unbuffered job with some of the tasks of j. tasks must not be empty.
func (j *job) selectTasks(tasks []unansweredTask, tier tier) *job {
	part := &job{
		executable: j.executable, batch: j.batch, frame: protocol.BeginFrame(nil, protocol.KindUnbufferedBatch),
		taskCount: len(tasks), unbuffered: true, tier: tier, queuedAt: time.Now(), first: &programpb.Task{},
	}
	for _, task := range tasks {
		part.frame = append(protocol.AppendElementHeader(part.frame, len(task.encoded)), task.encoded...)
		part.batchIndexes = append(part.batchIndexes, task.batchIndex)
	}
	protocol.FinishFrame(part.frame)
	encoded, _, _ := protocol.CutElement(part.frame[protocol.HeaderBytes:])
	_ = part.first.UnmarshalVTUnsafe(encoded) // The worker rejects a malformed task.
	return part
}

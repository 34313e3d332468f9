package workerpool

import (
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// batch is one call of Execute.
//
// Invariant: until the batch is finished, every task without a result is in exactly one job.
type batch struct {
	post    func(func())
	deliver func([]*programpb.TaskResult, error)
	// results holds the results that have not been delivered.
	results []*programpb.TaskResult
	// pendingCount is the number of tasks without a result, and sharedCount is how many of them are
	// not isolated.
	pendingCount int
	sharedCount  int
	suspectCount int
	hasDelivered bool
	finished     bool
	isExpensive  bool
	// endsSingleTasks is set for a call of ExecuteTasks. withdrawn is nil until one of its tasks is withdrawn.
	endsSingleTasks bool
	withdrawn       []withdrawal
}

// job is a part of a batch that one worker executes in one exchange.
type job struct {
	executable *executable
	batch      *batch
	// frame holds the tasks. batchIndexes maps them to the batch; nil is the identity.
	frame        []byte
	batchIndexes []int
	taskCount    int
	// answeredCount is the number of leading tasks that have their result.
	answeredCount int
	unbuffered    bool
	tier          tier
	attemptCount  int
	queuedAt      time.Time
	// needsNewProcess is set once a retained worker has ended during the job.
	needsNewProcess bool
	// first is the first task. It is nil in the initial job of a batch.
	first *programpb.Task
}

// tier is a kind of worker. Each has its own queue and its own limit, so a task never waits for one that is known to be slow.
type tier uint8

const (
	tierShared tier = iota
	// tierTrial has the time limit of tierShared, for the untried tasks of a program whose other tasks were slow.
	tierTrial
	// tierSuspect runs one task with the full CPU limit, so that a failure proves this task to be the cause.
	tierSuspect
	tierCount
)

func (j *job) getBatchIndex(jobIndex int) int {
	if j.batchIndexes == nil {
		return jobIndex
	}
	return j.batchIndexes[jobIndex]
}

// decodeResults decodes a ResultBatch. The results alias body.
func decodeResults(body []byte) ([]programpb.TaskResult, error) {
	resultCount, err := protocol.CountElements(body)
	if err != nil {
		return nil, err
	}
	results := make([]programpb.TaskResult, resultCount)
	for index := range results {
		var encoded []byte
		encoded, body, _ = protocol.CutElement(body) // CountElements has checked the list.
		if err := results[index].UnmarshalVTUnsafe(encoded); err != nil {
			return nil, fmt.Errorf("result %d: %w", index, err)
		}
	}
	return results, nil
}

// addResult stores the result of the first unanswered task.
func (j *job) addResult(result *programpb.TaskResult) {
	b := j.batch
	if !b.finished {
		b.results[j.getBatchIndex(j.answeredCount)] = result
	}
	j.answeredCount++
	b.pendingCount--
	if j.tier == tierShared {
		b.sharedCount--
	}
}

// deliverResultsLocked delivers the results of b if they are due.
func (p *Pool) deliverResultsLocked(b *batch) {
	switch {
	case b.pendingCount == 0:
		p.finishBatchLocked(b, nil)
	case b.sharedCount == 0 && !b.finished && (!b.hasDelivered || slices.ContainsFunc(b.results, isPresent)):
		results := b.results
		b.hasDelivered = true
		b.results = make([]*programpb.TaskResult, len(results))
		p.callbacks = append(p.callbacks, callback{b.post, func() { b.deliver(results, nil) }})
	}
}

func isPresent(result *programpb.TaskResult) bool { return result != nil }

// finishBatchLocked makes the last call of b.deliver, unless it has been made. The remaining jobs of b
// are dropped when they reach the front of their queue.
func (p *Pool) finishBatchLocked(b *batch, err error) {
	if b.finished {
		return
	}
	b.finished = true
	p.batchCount--
	results := b.results
	if err != nil {
		results = nil
	}
	p.callbacks = append(p.callbacks, callback{b.post, func() { b.deliver(results, err) }})
}

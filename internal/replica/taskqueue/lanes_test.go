package taskqueue

import (
	"bytes"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/leader/leadertest"
)

// timedExecutor reports the mean of taskTimes for each task of a batch, as the worker pool does.
type timedExecutor struct {
	platform.Executor
	taskTimes map[string]time.Duration
	// batchNames has the distinct names of each batch, and deliveries its callback.
	batchNames [][]string
	deliveries []func()
	// transactionIDs has one element for each task.
	transactionIDs []string
}

func (e *timedExecutor) Execute(_ string, encoded []byte, deliver func([]*programpb.TaskResult, error)) {
	var tasks programpb.TaskBatch
	err := tasks.UnmarshalVTUnsafe(bytes.Clone(encoded))
	var names []string
	var total time.Duration
	for _, task := range tasks.Tasks {
		names, total = append(names, task.Name), total+e.taskTimes[task.Name]
		e.transactionIDs = append(e.transactionIDs, task.TransactionId)
	}
	result := &programpb.TaskResult{WorkerTime: uint32(total.Microseconds()) / uint32(len(names))}
	results := slices.Repeat([]*programpb.TaskResult{result}, len(names))
	slices.Sort(names)
	e.batchNames, e.deliveries = append(e.batchNames, slices.Compact(names)), append(e.deliveries, func() { deliver(results, err) })
}

func TestOnlyAnExpensiveProgramKeepsItsOwnBatches(t *testing.T) {
	const window, tasksPerRound = 2048, 4
	loop, executor := &leadertest.ManualLoop{}, &timedExecutor{taskTimes: map[string]time.Duration{}}
	q := New(Config{
		Loop: loop, Executor: executor, IsRemoved: func(uint32) bool { return false },
		FindExecutable: func(uint32) (string, bool) { return "", true },
	})
	for _, phase := range []struct {
		taskTime      time.Duration
		expectedNames [][]string
		expectedLimit int
	}{
		{0, [][]string{{"a", "b", "varying"}}, 1025},
		{20 * time.Millisecond, [][]string{{"a", "b"}, {"varying"}}, 64},
		{0, [][]string{{"a", "b", "varying"}}, 1025},
	} {
		executor.taskTimes["varying"] = phase.taskTime
		for range 20 {
			loop.Time += 100 * time.Millisecond
			executor.batchNames, executor.deliveries = nil, nil
			for _, name := range slices.Repeat([]string{"a", "varying", "b"}, tasksPerRound) {
				q.Add(1, &programpb.Task{Name: name}, func(*programpb.TaskResult) {})
			}
			q.Flush()
			for _, deliver := range executor.deliveries {
				deliver()
			}
		}
		_, limit := q.CountFreeTasks(1, programpb.TaskKind_TASK_KIND_STEP, "varying", ClassStep, window)
		if !slices.EqualFunc(executor.batchNames, phase.expectedNames, slices.Equal) || limit != phase.expectedLimit {
			t.Errorf("the batches are %q and the limit is %d, expected %+v", executor.batchNames, limit, phase)
		}
	}
}

func TestBurstOfANewProgramRunsInLargeBatchesOnlyIfItIsCheap(t *testing.T) {
	const taskCount = 400
	for taskTime, expectedMaxSize := range map[time.Duration]int{0: 32, 50 * time.Millisecond: minBatchTasks} {
		executor := &timedExecutor{taskTimes: map[string]time.Duration{"burst": taskTime}}
		q := New(Config{
			Loop: &leadertest.ManualLoop{}, Executor: executor, IsRemoved: func(uint32) bool { return false },
			FindExecutable: func(uint32) (string, bool) { return "", true },
		})
		var finishedIDs []string
		for index := range taskCount {
			id := strconv.Itoa(index)
			q.Add(1, &programpb.Task{Name: "burst", TransactionId: id}, func(*programpb.TaskResult) { finishedIDs = append(finishedIDs, id) })
		}
		q.Flush()
		if len(executor.transactionIDs) != 1 {
			t.Errorf("%d tasks start before the first result, expected 1", len(executor.transactionIDs))
		}
		maxSize := 0
		for index := 0; index < len(executor.deliveries); index++ {
			previousCount := len(finishedIDs)
			executor.deliveries[index]()
			maxSize = max(maxSize, len(finishedIDs)-previousCount)
			q.Flush()
		}
		if _, byteCount := q.GetBacklog(); len(finishedIDs) != taskCount || !slices.Equal(finishedIDs, executor.transactionIDs) || byteCount != 0 {
			t.Errorf("the tasks %q have finished and %d bytes remain, expected those that have run: %q", finishedIDs, byteCount, executor.transactionIDs)
		}
		if maxSize != expectedMaxSize {
			t.Errorf("the largest batch of tasks of %v has %d, expected %d", taskTime, maxSize, expectedMaxSize)
		}
	}
}

package taskqueue

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/leader/leadertest"
)

func TestWorkersOfVeryExpensiveProgramFollowTheLoad(t *testing.T) {
	const batchTime, roundCount = 100 * time.Millisecond, 200
	var load float64
	loop := &leadertest.ManualLoop{}
	executor := &timedExecutor{taskTimes: map[string]time.Duration{"slow": batchTime / minBatchTasks}}
	q := New(Config{
		Loop: loop, Executor: executor, IsRemoved: func(uint32) bool { return false },
		FindExecutable: func(uint32) (string, bool) { return "", true }, GetLoad: func() float64 { return load },
	})
	for _, phase := range []struct {
		cheapTaskCount            int
		load, expectedWorkerCount float64
	}{
		{0, 1, maxExpensiveBatches}, {500, 1, minWorkerShare}, {500, 0.5, maxExpensiveBatches}, {500, 1, minWorkerShare}, {10, 1, maxExpensiveBatches},
	} {
		load = phase.load
		batchCount := 0
		for round := range 2 * roundCount {
			freeCount, _ := q.CountFreeTasks(1, programpb.TaskKind_TASK_KIND_STEP, "slow", ClassDefault, 4096)
			for range freeCount {
				q.Add(1, &programpb.Task{Name: "slow"}, func(*programpb.TaskResult) {})
			}
			for range phase.cheapTaskCount {
				q.Add(1, &programpb.Task{Name: "cheap"}, func(*programpb.TaskResult) {})
			}
			executor.batchNames, executor.deliveries = nil, nil
			q.Flush()
			loop.Time += batchTime
			for _, deliver := range executor.deliveries {
				deliver()
			}
			for _, names := range executor.batchNames {
				if round >= roundCount && names[0] == "slow" {
					batchCount++
				}
			}
		}
		if workerCount := float64(batchCount) / roundCount; workerCount != phase.expectedWorkerCount {
			t.Errorf("the program uses %v workers on average, expected %+v", workerCount, phase)
		}
	}
}

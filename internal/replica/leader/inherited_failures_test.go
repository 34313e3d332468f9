package leader

import (
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

func TestInheritedFailureReplacesResultOfStep(t *testing.T) {
	failures := map[uint64]*enginepb.Failure{1: {Code: abortcode.WorkerCrash}}
	for number := uint64(1); number <= 2; number++ {
		var executor fakeExecutor
		tasks := taskqueue.New(taskqueue.Config{
			Loop: &manualLoop{}, Executor: &executor, IsRemoved: func(uint32) bool { return false },
			FindExecutable: func(uint32) (string, bool) { return "", true },
		})
		steps := newStepScheduler(stepConfig{state: &stateview.Summary{InheritedFailures: failures}, tasks: tasks})
		run := steps.executeStep(&stateview.Transaction{Number: number}, taskqueue.ClassStep, false)
		tasks.Flush()
		executor.answerTasks([]*programpb.TaskResult{{Step: []byte("progress")}}, nil)
		if expected := failures[number]; run.step.Failure != expected || (run.step.Progress == nil) != (expected != nil) {
			t.Errorf("the step of transaction %d is %v, expected the failure %v", number, &run.step, expected)
		}
	}
}

package workerpool

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
)

// submitWithdrawable is submitTasks for ExecuteTasks.
func (h *harness) submitWithdrawable(tasks ...*programpb.Task) (call *pendingCall, withdraw func(index int, onlyIfSlow bool)) {
	call = &pendingCall{results: make([]*programpb.TaskResult, len(tasks))}
	return call, h.ExecuteTasks(faultyPath, encodeBatch(tasks...), false, func(results []*programpb.TaskResult, err error) {
		for i, result := range results {
			if result != nil {
				call.results[i] = result
			}
		}
		call.err, call.done = err, err != nil || !slices.Contains(call.results, nil)
	})
}

func TestLoopsDelayNoOtherProgramAndCanBeWithdrawn(t *testing.T) {
	t.Parallel()
	const loopCount = 500 // They would take longer than testTimeout.
	h := newHarness(t, Config{CPULimit: 500 * time.Millisecond, MaxIsolatedWorkers: 1})
	loop, needed := h.newTask("delay", faultyInput{Text: "1h"}), h.newTask("delay", faultyInput{Text: "0s"})
	call, withdraw := h.submitWithdrawable(append(slices.Repeat([]*programpb.Task{loop}, loopCount), needed)...)
	h.waitUntil("a loop has failed", func() bool { return call.results[0] != nil })
	h.requireOutcomes(h.submitTasks(h.newTask("compute", faultyInput{Text: "100ms"})), "100ms")
	for index := range loopCount {
		withdraw(index, false)
	}
	outcomes := h.waitForOutcomes(call)
	if outcomes[0] != "cpu_limit" || outcomes[loopCount-1] != platform.CodeWithdrawn || outcomes[loopCount] != "0s" {
		t.Errorf("the outcomes are %q", slices.Compact(outcomes))
	}
}

func TestMachineFaultEndsOnlyItsTask(t *testing.T) {
	t.Parallel()
	h := newHarness(t, stableConfig)
	call, _ := h.submitWithdrawable(h.newEcho("a"), h.newTask("kill", faultyInput{}), h.newEcho("b"))
	h.requireOutcomes(call, "a", platform.CodeMachineFault, "b")
}

func TestLongTransactionWithSlowStepsIsExecutedInLinearTime(t *testing.T) {
	t.Parallel()
	const suspensionCount, firstCachedStep = 24, 16
	// Each step exceeds the limit of a shared worker, and together they exceed CPULimit.
	h := newHarness(t, Config{CPULimit: 400 * time.Millisecond, IdleTimeout: time.Hour})
	input := faultyInput{Text: "60ms", SuspensionCount: suspensionCount, MarkerPath: filepath.Join(t.TempDir(), "marker")}
	tasks := listStepTasks(t, "long", input)
	// The pool begins without a cached execution, like a new leader.
	for _, task := range tasks[firstCachedStep:suspensionCount] {
		call := h.submitTasks(task)
		h.waitUntil("the step is done", func() bool { return call.done })
		executiontest.DecodeResult(t, call.results[0])
	}
	h.requireOutcomes(h.submitTasks(tasks[suspensionCount]), input.Text)
	// The program starts in a shared worker, in an isolated one, and once more for its completion.
	if content, _ := os.ReadFile(input.MarkerPath); len(strings.Fields(string(content))) > 3 {
		t.Errorf("the program has started in the processes %q, expected three starts", strings.Fields(string(content)))
	}
}

func TestWithdrawnTaskEndsWhileIsolatedWorkersAreBusy(t *testing.T) {
	t.Parallel()
	h := newHarness(t, Config{CPULimit: 500 * time.Millisecond, MaxIsolatedWorkers: 1})
	loops := slices.Repeat([]*programpb.Task{h.newTask("delay", faultyInput{Text: "1h"})}, 500)
	call, withdraw := h.submitWithdrawable(loops...)
	h.waitUntil("a loop has failed", func() bool { return call.results[0] != nil })
	h.mutex.Lock()
	h.config.MaxIsolatedWorkers = 0 // No further job leaves the queue.
	h.mutex.Unlock()
	withdraw(len(loops)-1, false)
	h.waitUntil("the task is withdrawn", func() bool {
		return call.results[len(loops)-1].GetFailureCode() == platform.CodeWithdrawn
	})
}

// A new leader puts the slow and the fast runnable steps of a program into the same batches.
func TestFastStepWaitsForNoSuspectOfItsBatch(t *testing.T) {
	t.Parallel()
	const loopCount = 8
	h := newHarness(t, Config{CPULimit: 500 * time.Millisecond, MaxIsolatedWorkers: 1})
	h.mutex.Lock()
	h.workerCounts[tierSuspect]++ // No suspect gets a worker.
	h.mutex.Unlock()
	loop, fast := h.newTask("delay", faultyInput{Text: "1h"}), h.newTask("delay", faultyInput{Text: "0s"})
	for _, withdrawsAtOnce := range []bool{false, true} {
		call, withdraw := h.submitWithdrawable(append(slices.Repeat([]*programpb.Task{loop}, loopCount), fast)...)
		if !withdrawsAtOnce {
			h.waitUntil("the fast task has its result", func() bool { return call.results[loopCount] != nil })
		}
		for index := range loopCount + 1 {
			withdraw(index, true)
		}
		h.requireOutcomes(call, append(slices.Repeat([]string{platform.CodeWithdrawn}, loopCount), "0s")...)
	}
}

func TestResultHasTheWorkersTime(t *testing.T) {
	t.Parallel()
	h := newHarness(t, stableConfig)
	call := h.submitTasks(h.newTask("compute", faultyInput{Text: "100ms"}))
	h.requireOutcomes(call, "100ms")
	if workerTime := time.Duration(call.results[0].WorkerTime) * time.Microsecond; workerTime < minMeasuredTime {
		t.Errorf("the worker's time is %v, expected about 100ms", workerTime)
	}
}

func TestExpensiveBatchOccupiesNoWorkerOfTheOthers(t *testing.T) {
	t.Parallel()
	h := newHarness(t, Config{CPULimit: time.Hour, MaxSharedWorkers: 1})
	h.ExecuteTasks(faultyPath, encodeBatch(h.newTask("delay", faultyInput{Text: "1h"})), true, func([]*programpb.TaskResult, error) {})
	h.requireOutcomes(h.submitTasks(h.newEcho("a")), "a")
}

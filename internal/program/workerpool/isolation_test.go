package workerpool

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

func TestExhaustingTaskFailsAlone(t *testing.T) {
	t.Parallel()
	timeConfig := Config{CPULimit: 200 * time.Millisecond}
	spaceConfig := Config{CPULimit: 30 * time.Second, MemoryLimitBytes: 48 << 20, StackLimitBytes: 4 << 20}
	for _, test := range []struct {
		program, code, expectedText string
		config                      Config
	}{
		{"loop", "cpu_limit", "CPU time than the limit of 200ms", timeConfig},
		{"loop-without-preemption", "cpu_limit", "CPU time", Config{CPULimit: 100 * time.Millisecond, HeartbeatTimeout: time.Second}},
		{"block", "cpu_limit", "blocked", timeConfig},
		{"sleep", "cpu_limit", "blocked", timeConfig},
		{"recurse", "stack_overflow", "4194304 bytes", spaceConfig},
		{"allocate-slices", "memory_limit", "50331648 bytes", spaceConfig},
		{"allocate-nodes", "memory_limit", "50331648 bytes", spaceConfig},
		{"allocate-once", "memory_limit", "50331648 bytes", spaceConfig},
		{"exit", "worker_crash", "exit status 0", spaceConfig},
		{"panic-in-goroutine", "worker_crash", "panic: outside the transaction", spaceConfig},
	} {
		t.Run(test.program, func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, test.config)
			call := h.submitTasks(h.newEcho("a"), h.newEcho("b"), h.newTask(test.program, faultyInput{}), h.newEcho("c"))
			h.requireOutcomes(call, "a", "b", test.code, "c")
			if message := call.results[2].FailureMessage; !strings.Contains(message, test.expectedText) {
				t.Fatalf("message %q does not contain %q", message, test.expectedText)
			}
			h.requireOutcomes(h.submitTasks(h.newEcho("d")), "d")
		})
	}
}

func TestSlowTasksWithinLimitSucceed(t *testing.T) {
	t.Parallel()
	h := newHarness(t, Config{CPULimit: time.Second})
	slow, fast := h.newTask("compute", faultyInput{Text: "200ms"}), h.newTask("compute", faultyInput{Text: "5ms"})
	h.requireOutcomes(h.submitTasks(fast, slow, fast), "5ms", "200ms", "5ms")
	// The limit applies to each task, not to their sum.
	h.requireOutcomes(h.submitTasks(slices.Repeat([]*programpb.Task{fast}, 250)...), slices.Repeat([]string{"5ms"}, 250)...)
}

func TestManyLoopingTasksEndFewSharedWorkers(t *testing.T) {
	t.Parallel()
	h := newHarness(t, Config{CPULimit: 100 * time.Millisecond, MaxIsolatedWorkers: 2})
	var tasks []*programpb.Task
	var expected []string
	for index := range 8 {
		tasks = append(tasks, h.newTask("compute", faultyInput{Text: "1h"}), h.newEcho(fmt.Sprint(index)), h.newTask("compute", faultyInput{Text: "0s"}))
		expected = append(expected, "cpu_limit", fmt.Sprint(index), "0s")
	}
	h.requireOutcomes(h.submitTasks(tasks...), expected...)
	if endedCount := strings.Count(h.log.String(), "isolated=false"); endedCount > 4 {
		t.Fatalf("%d shared workers ended, expected about 2; log:\n%s", endedCount, h.log)
	}
}

// startIsolatedTask submits a batch of three in parts, and returns once its second task runs alone.
func (h *harness) startIsolatedTask() (parts *[]string, markerPath string, release func()) {
	task, markerPath, release := h.newPollTask("released")
	parts = new([]string)
	h.Execute(faultyPath, encodeBatch(h.newEcho("a"), task, h.newEcho("b")), func(results []*programpb.TaskResult, err error) {
		if err != nil {
			*parts = append(*parts, err.Error())
		} else {
			*parts = append(*parts, strings.Join(h.listOutcomes(results), ","))
		}
	})
	for runCount := 1; runCount <= 2; runCount++ { // The second run is unbuffered, and the third is alone.
		h.sendSignal(h.waitForRun(markerPath, runCount), syscall.SIGKILL)
	}
	h.waitUntil("the other tasks are delivered", func() bool { return slices.Equal(*parts, []string{"a,-,b"}) })
	return parts, markerPath, release
}

// sendSignal signals a process that the test has started.
func (h *harness) sendSignal(processID int, signal syscall.Signal) {
	h.t.Helper()
	if err := syscall.Kill(processID, signal); err != nil {
		h.t.Fatal(err)
	}
}

func TestWorkerKilledFromOutsideAbortsNothing(t *testing.T) {
	t.Parallel()
	h := newHarness(t, stableConfig)
	h.sendSignal(h.getWorkerID(), syscall.SIGKILL)
	h.waitUntil("the idle worker is removed", func() bool { return h.getSharedWorkerCount() == 0 })

	parts, markerPath, release := h.startIsolatedTask()
	for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGQUIT} {
		h.sendSignal(h.waitForRun(markerPath, 3+index), signal)
	}
	h.waitForRun(markerPath, 6)
	h.requireOutcomes(h.submitTasks(h.newEcho("c")), "c")
	release()
	h.waitUntil("the task succeeds", func() bool { return slices.Equal(*parts, []string{"a,-,b", "-,released,-"}) })
}

func TestRepeatedKillsFailBatchWithoutFailureCode(t *testing.T) {
	t.Parallel()
	h := newHarness(t, stableConfig)
	parts, markerPath, _ := h.startIsolatedTask()
	for index := range maxIsolatedAttempts {
		h.sendSignal(h.waitForRun(markerPath, 3+index), syscall.SIGKILL)
	}
	h.waitUntil("the batch fails", func() bool { return len(*parts) == 2 && strings.Contains((*parts)[1], "signal: killed") })
}

func TestStoppedWorkerIsReplaced(t *testing.T) {
	t.Parallel()
	h := newHarness(t, Config{HeartbeatTimeout: 500 * time.Millisecond})
	h.sendSignal(h.getWorkerID(), syscall.SIGSTOP)
	h.requireOutcomes(h.submitTasks(h.newEcho("a"), h.newEcho("b")), "a", "b")
}

func TestStoppedTimeIsNotChargedToTask(t *testing.T) {
	t.Parallel()
	h := newHarness(t, Config{CPULimit: time.Second, HeartbeatTimeout: time.Hour})
	markerPath := filepath.Join(t.TempDir(), "marker")
	call := h.submitTasks(h.newTask("compute", faultyInput{Text: "600ms", MarkerPath: markerPath}))
	// On a very slow machine the task may finish before the signal, which leaves the outcome the same.
	isolatedID := h.waitForRun(markerPath, 2)
	if syscall.Kill(isolatedID, syscall.SIGSTOP) == nil {
		time.Sleep(1500 * time.Millisecond)
		_ = syscall.Kill(isolatedID, syscall.SIGCONT)
	}
	h.requireOutcomes(call, "600ms")
}

func TestLoopingWorkerDiesWithKilledNode(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the test reads /proc")
	}
	h := newHarness(t, stableConfig)
	// The worker of the wrapper gets no signal from the kernel, as on other systems than Linux.
	wrapperPath := filepath.Join(t.TempDir(), "wrapper")
	h.writeFile(wrapperPath, fmt.Appendf(nil, "#!/bin/sh\n'%s' \"$@\"\nexit", faultyPath))
	for path, program := range map[string]string{faultyPath: "loop-without-preemption", wrapperPath: "loop"} {
		markerPath := filepath.Join(t.TempDir(), "marker")
		node := exec.CommandContext(t.Context(), os.Args[0], nodeArgument, path, program, markerPath)
		if err := node.Start(); err != nil {
			t.Fatal(err)
		}
		processID := h.waitForRun(markerPath, 1)
		h.sendSignal(node.Process.Pid, syscall.SIGKILL)
		_ = node.Wait()
		h.waitUntil("the worker has exited", func() bool {
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
			return err != nil || bytes.Contains(status, []byte("zombie"))
		})
	}
}

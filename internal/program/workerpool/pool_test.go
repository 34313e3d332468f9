package workerpool

import (
	"errors"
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

// stableConfig never isolates a task or adds a worker by itself, however slow the machine is.
var stableConfig = Config{CPULimit: time.Hour, GrowthDelay: time.Hour, HeartbeatTimeout: time.Hour}

func TestDescribeLeavesWarmWorker(t *testing.T) {
	t.Parallel()
	h := newHarness(t, stableConfig)
	for range 2 {
		if manifest, err := h.describeExecutable(faultyPath); err != nil || !slices.Contains(manifest.Programs, "echo") {
			t.Fatalf("manifest is {%v}, error is %v", manifest, err)
		}
	}
	workerCount, firstID := h.getSharedWorkerCount(), h.getWorkerID()
	if workerCount != 1 || h.getWorkerID() != firstID {
		t.Fatalf("%d workers are running, expected one that is reused", workerCount)
	}
}

func TestBatchesOfAnySizeKeepTheirOrder(t *testing.T) {
	t.Parallel()
	h := newHarness(t, Config{})
	calls := map[*pendingCall][]string{}
	for _, shape := range [][2]int{{0, 0}, {1, 1}, {5000, 10}, {100, 60_000}, {3, 3}} {
		var tasks []*programpb.Task
		var expected []string
		for index := range shape[0] {
			expected = append(expected, fmt.Sprintf("%0*d", shape[1], index))
			tasks = append(tasks, h.newEcho(expected[index]))
		}
		calls[h.submitTasks(tasks...)] = expected
	}
	for call, expected := range calls {
		h.requireOutcomes(call, expected...)
	}
}

func TestProgramErrorsLeaveWorkerRunning(t *testing.T) {
	t.Parallel()
	h := newHarness(t, stableConfig)
	processID := h.getWorkerID()
	h.requireOutcomes(h.submitTasks(
		h.newTask("print", faultyInput{Text: "noise"}), h.newTask("goexit", faultyInput{}), h.newTask("missing", faultyInput{}), h.newTask("pid", faultyInput{}),
	), "noise", "panic", "rejected", fmt.Sprint(processID))
	h.Close()
	if lineCount := strings.Count(h.log.String(), "noise\n"); lineCount != maxLinesPerWindow {
		t.Fatalf("%d lines were logged, expected %d", lineCount, maxLinesPerWindow)
	}
}

func TestWorkerHasNoEnvironmentAndSharesProcessGroup(t *testing.T) {
	t.Parallel()
	h := newHarness(t, stableConfig)
	h.requireOutcomes(h.submitTasks(h.newTask("environment", faultyInput{})), strings.Join(workerEnvironment, " "))
	if groupID, err := syscall.Getpgid(h.getWorkerID()); err != nil || groupID != syscall.Getpgrp() {
		t.Fatalf("process group is %d (error %v), expected %d", groupID, err, syscall.Getpgrp())
	}
}

func TestMalformedBatchAndTask(t *testing.T) {
	t.Parallel()
	h := newHarness(t, stableConfig)
	var batchErr error
	h.Execute(faultyPath, []byte{0x0a, 0x05}, func(_ []*programpb.TaskResult, err error) { batchErr = err })
	h.waitUntil("the batch is refused", func() bool { return batchErr != nil })

	call := &pendingCall{}
	h.Execute(faultyPath, append([]byte{0x0a, 0x01, 0xff}, encodeBatch(h.newEcho("a"))...), func(results []*programpb.TaskResult, err error) {
		*call = pendingCall{true, results, err}
	})
	h.requireOutcomes(call, "rejected", "a")
}

func TestQueuedBatchGetsAnotherWorkerThatLaterStops(t *testing.T) {
	t.Parallel()
	h := newHarness(t, Config{CPULimit: time.Hour, HeartbeatTimeout: time.Hour, IdleTimeout: time.Millisecond, MaxSharedWorkers: 2, MaxBatches: 3})
	first, _, releaseFirst := h.newPollTask("first")
	firstCall := h.submitTasks(first)
	h.requireOutcomes(h.submitTasks(h.newEcho("a")), "a")

	second, markerPath, releaseSecond := h.newPollTask("second")
	secondCall := h.submitTasks(second)
	h.waitForRun(markerPath, 1)
	queuedCall, refusedCall := h.submitTasks(h.newEcho("b")), h.submitTasks(h.newEcho("c"))
	h.waitUntil("the fourth batch is refused", func() bool { return refusedCall.err != nil })
	time.Sleep(10 * h.config.GrowthDelay)
	if workerCount := h.getSharedWorkerCount(); workerCount != 2 {
		t.Fatalf("%d workers are running, expected the limit of 2", workerCount)
	}
	releaseFirst()
	releaseSecond()
	h.requireOutcomes(firstCall, "first")
	h.requireOutcomes(secondCall, "second")
	h.requireOutcomes(queuedCall, "b")
	h.waitUntil("one worker remains", func() bool { return h.getSharedWorkerCount() == 1 })
}

func TestReleaseAndCloseStopWorkersAndFailCalls(t *testing.T) {
	t.Parallel()
	h := newHarness(t, stableConfig)
	for _, test := range []struct {
		stop     func()
		expected error
	}{{func() { h.Release(faultyPath) }, errReleased}, {h.Close, errClosed}} {
		task, markerPath, _ := h.newPollTask("")
		running, queued := h.submitTasks(task), h.submitTasks(task)
		processID := h.waitForRun(markerPath, 1)
		test.stop()
		h.waitUntil("both calls fail", func() bool { return running.err == test.expected && queued.err == test.expected })
		h.waitUntil("the worker is reaped", func() bool { return syscall.Kill(processID, 0) != nil })
	}
	late := h.submitTasks(h.newEcho("a"))
	if _, err := h.describeExecutable(faultyPath); !errors.Is(err, errClosed) {
		t.Fatalf("Describe after Close returned %v", err)
	}
	h.waitUntil("the late call fails", func() bool { return late.err == errClosed })
}

func TestDescribeExplainsUnusableExecutable(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	h := newHarness(t, Config{})
	requireError := func(h *harness, path string, expectedTexts ...string) {
		t.Helper()
		_, err := h.describeExecutable(path)
		for _, text := range expectedTexts {
			if err == nil || !strings.Contains(err.Error(), text) {
				t.Errorf("error is %v, expected %q", err, text)
			}
		}
	}
	writeScript := func(name, content string) string {
		h.writeFile(filepath.Join(directory, name), []byte(content))
		return filepath.Join(directory, name)
	}
	requireError(h, filepath.Join(directory, "missing"), "no such file")
	requireError(h, writeScript("text", "plain text"), "not an executable for "+runtime.GOOS)
	requireError(h, writeScript("other", "#!/bin/sh\necho hello; exit 3"), "reprise.Serve", "exit status 3", "hello")
	requireError(h, writeScript("newer", "#!/bin/sh\nprintf '\\0\\0\\0\\0\\2\\1' >&4; read line <&3"), "protocol version 2", "supports version 1")
	requireError(newHarness(t, Config{StartTimeout: time.Millisecond}), writeScript("silent", "#!/bin/sh\nread line <&3"), "start timeout")

	otherSystem := map[string]string{"linux": "darwin", "darwin": "linux"}[runtime.GOOS]
	build := exec.Command("go", "build", "-o", "foreign", writeScript("main.go", "package main\nfunc main() {}"))
	build.Dir, build.Env = directory, append(os.Environ(), "GOOS="+otherSystem)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	requireError(h, filepath.Join(directory, "foreign"), "built for "+otherSystem+"/"+runtime.GOARCH)

	var batchErr error
	h.Execute(filepath.Join(directory, "missing"), encodeBatch(h.newEcho("a")), func(_ []*programpb.TaskResult, err error) { batchErr = err })
	h.waitUntil("Execute fails", func() bool { return errors.Is(batchErr, os.ErrNotExist) })
}

func TestExecutableStartsOnceItsWriterHasClosedIt(t *testing.T) {
	t.Parallel()
	h := newHarness(t, Config{})
	data, err := os.ReadFile(faultyPath)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "copy")
	h.writeFile(path, data)
	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(100*time.Millisecond, func() { writer.Close() })
	if _, err := h.describeExecutable(path); err != nil {
		t.Fatal(err)
	}
}

func TestExecutableRunByHandExplainsDeployment(t *testing.T) {
	t.Parallel()
	command := exec.Command(faultyPath)
	output, _ := command.CombinedOutput()
	if command.ProcessState.ExitCode() != 2 || !strings.Contains(string(output), "reprise deploy "+faultyPath) {
		t.Fatalf("%v with the output %q", command.ProcessState, output)
	}
}

func TestBoundPoolSharesWorkersAndUsesItsOwnLoop(t *testing.T) {
	t.Parallel()
	h := newHarness(t, stableConfig)
	h.getWorkerID()
	callbacks := make(chan func(), 1)
	var outcomes []string
	h.BindTo(func(callback func()) { callbacks <- callback }).Execute(
		faultyPath, encodeBatch(h.newEcho("bound")),
		func(results []*programpb.TaskResult, _ error) { outcomes = h.listOutcomes(results) })
	(<-callbacks)()
	if workerCount := h.getSharedWorkerCount(); workerCount != 1 || !slices.Equal(outcomes, []string{"bound"}) {
		t.Fatalf("%d workers returned %q, expected one worker and the echo", workerCount, outcomes)
	}
}

package workerpool

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// executeUnderUlimit executes task in workers that inherit the limit which the arguments of ulimit set.
func (h *harness) executeUnderUlimit(arguments string, task *programpb.Task) (result *programpb.TaskResult, err error) {
	h.t.Helper()
	path := filepath.Join(h.t.TempDir(), "limited")
	h.writeFile(path, fmt.Appendf(nil, "#!/bin/sh\nulimit %s\nexec '%s' \"$@\"", arguments, faultyPath))
	h.Execute(path, encodeBatch(task), func(results []*programpb.TaskResult, executionErr error) {
		err = executionErr
		if err == nil {
			result = results[0]
		}
	})
	h.waitUntil("the task has ended", func() bool { return result != nil || err != nil })
	return result, err
}

func TestShortageOfMemoryFailsOnlyTasksAboveTheLimit(t *testing.T) {
	t.Parallel()
	const addressSpaceLimit, dataLimit = "-v 1500000", "-d 200000"
	h := newHarness(t, stableConfig)
	// Linux lets one mapping of reserved addresses exceed the data limit, and refuses only the next one.
	for arguments, program := range map[string]string{addressSpaceLimit: "allocate", dataLimit: "allocate-halves"} {
		result, err := h.executeUnderUlimit(arguments, h.newTask(program, faultyInput{Text: "480"}))
		if !errors.Is(err, platform.ErrMachineFault) || !strings.Contains(err.Error(), " memory") {
			t.Errorf("ulimit %s: 480 MiB give the result %v and the error %v, expected a machine fault",
				arguments, result, err)
		}
	}
	result, err := h.executeUnderUlimit(addressSpaceLimit, h.newTask("allocate", faultyInput{Text: "600"}))
	if result.GetFailureCode() != "memory_limit" {
		t.Errorf("600 MiB give the result %v and the error %v, expected memory_limit", result, err)
	}
}

func TestShortageDuringGarbageCollectionIsMachineFault(t *testing.T) {
	t.Parallel()
	h := newHarness(t, stableConfig)
	call := h.submitTasks(h.newTask("collect-without-memory", faultyInput{}))
	h.waitUntil("the task has ended", func() bool { return call.done })
	if !errors.Is(call.err, platform.ErrMachineFault) {
		t.Errorf("the result is %v and the error %v, expected a machine fault; log:\n%s", call.results, call.err, h.log)
	}
}

func TestAllocationThatJustFitsTheAddressSpaceIsNoMachineFault(t *testing.T) {
	t.Parallel()
	h := newHarness(t, stableConfig)
	for mebibytes := 1460; mebibytes <= 1540; mebibytes += 8 {
		h.waitForOutcomes(h.submitTasks(h.newTask("allocate", faultyInput{Text: fmt.Sprint(mebibytes)})))
	}
}

func TestKernelTimeIsNotChargedToTask(t *testing.T) {
	t.Parallel()
	h := newHarness(t, Config{CPULimit: time.Second})
	h.requireOutcomes(h.submitTasks(h.newTask("fault-pages", faultyInput{Text: "1.2s"})), "1.2s")
}

func TestWorkerThatStopsWithinItsCPULimitAbortsNothing(t *testing.T) {
	t.Parallel()
	h := newHarness(t, Config{CPULimit: 400 * time.Millisecond, HeartbeatTimeout: 500 * time.Millisecond})
	input := faultyInput{Text: "600ms", ReleasePath: filepath.Join(t.TempDir(), "release")}
	h.requireOutcomes(h.submitTasks(h.newTask("compute-and-stop", input)), "600ms")
}

func TestFatalSignalFromOutsideAbortsNothing(t *testing.T) {
	t.Parallel()
	h := newHarness(t, stableConfig)
	parts, markerPath, release := h.startIsolatedTask()
	for index, signal := range []syscall.Signal{syscall.SIGABRT, syscall.SIGSEGV, syscall.SIGBUS} {
		h.sendSignal(h.waitForRun(markerPath, 3+index), signal)
	}
	h.waitForRun(markerPath, 6)
	release()
	h.waitUntil("the task succeeds", func() bool { return len(*parts) == 2 && (*parts)[1] == "-,released,-" })
}

func TestCrashReportTellsShortageFromPanic(t *testing.T) {
	for line, expected := range map[string]bool{
		"fatal error: newosproc": true,
		"runtime/cgo: pthread_create failed: Resource temporarily unavailable": true,
		"fatal error: runtime: cannot allocate memory":                         true,
		"panic: the cache is out of memory":                                    false,
		"fatal error: concurrent map writes":                                   false,
	} {
		var report crashReport
		report.addLine(line)
		if report.isShortage() != expected {
			t.Errorf("isShortage is %t after %q, expected %t", !expected, line, expected)
		}
	}
}

func TestPanicThatQuotesTheGarbageCollectorIsNoShortage(t *testing.T) {
	var report crashReport
	report.addLine("panic: defect")
	report.addLine(spanQueueFrame + "drain()")
	if report.isShortage() {
		t.Errorf("the report %+v is a shortage, expected the program's panic", report)
	}
}

func TestLoggedPanicHidesNoShortageInTheGarbageCollector(t *testing.T) {
	var report crashReport
	for _, line := range []string{"recovered a panic: defect", "SIGSEGV: segmentation violation", spanQueueFrame + "drain()"} {
		report.addLine(line)
	}
	if !report.isShortage() {
		t.Errorf("the report %+v is no shortage, expected one", report)
	}
}

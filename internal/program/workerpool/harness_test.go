package workerpool

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/execution/executiontest"
)

const (
	// testTimeout bounds waits that normally take milliseconds.
	testTimeout = time.Minute
	// nodeArgument makes the test binary a node that executes one task of the named program.
	nodeArgument = "act-as-node"
)

// faultyPath is the executable of testdata/faulty.
var faultyPath string

func TestMain(m *testing.M) {
	if len(os.Args) == 5 && os.Args[1] == nodeArgument {
		runNode(os.Args[2], os.Args[3], os.Args[4])
	}
	directory, err := os.MkdirTemp("", "workerpool")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	faultyPath = filepath.Join(directory, "faulty")
	if output, err := exec.Command("go", "build", "-o", faultyPath, "./testdata/faulty").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	m.Run()
}

func runNode(path, program, markerPath string) {
	input, _ := payload.Marshal(faultyInput{MarkerPath: markerPath})
	pool := New(Config{Post: func(func()) {}, CPULimit: time.Hour, HeartbeatTimeout: time.Hour})
	pool.Execute(path, encodeBatch(&programpb.Task{Name: program, Input: input}), nil)
	time.Sleep(2 * testTimeout)
	os.Exit(1)
}

type faultyInput struct {
	Text            string `json:"text"`
	MarkerPath      string `json:"marker_path"`
	ReleasePath     string `json:"release_path"`
	SuspensionCount int    `json:"suspension_count"`
}

// harness is a pool whose callbacks run on the test's goroutine.
type harness struct {
	*Pool
	t         *testing.T
	callbacks chan func()
	log       *lockedBuffer
}

type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

func newHarness(t *testing.T, config Config) *harness {
	h := &harness{t: t, callbacks: make(chan func()), log: &lockedBuffer{}}
	config.Post = func(callback func()) {
		select {
		case h.callbacks <- callback:
		case <-t.Context().Done():
		}
	}
	config.Logger = slog.New(slog.NewTextHandler(h.log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	h.Pool = New(config)
	t.Cleanup(h.Close)
	return h
}

// waitUntil runs callbacks until condition holds.
func (h *harness) waitUntil(description string, condition func() bool) {
	h.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); {
		select {
		case callback := <-h.callbacks:
			callback()
		case <-time.After(2 * time.Millisecond):
		}
		if time.Now().After(deadline) {
			h.t.Fatalf("timeout waiting until %s; log:\n%s", description, h.log)
		}
	}
}

// pendingCall is the state of one Execute.
type pendingCall struct {
	done    bool
	results []*programpb.TaskResult
	err     error
}

func (h *harness) submitTasks(tasks ...*programpb.Task) *pendingCall {
	call := &pendingCall{results: make([]*programpb.TaskResult, len(tasks))}
	batch := encodeBatch(tasks...)
	h.Execute(faultyPath, batch, func(results []*programpb.TaskResult, err error) {
		for i, result := range results {
			if result != nil && call.results[i] != nil {
				h.t.Errorf("task %d got a second result", i)
			} else if result != nil {
				call.results[i] = result
			}
		}
		if err != nil {
			call.err = err
		}
		call.done = call.err != nil || !slices.Contains(call.results, nil)
	})
	clear(batch)
	return call
}

// waitForOutcomes returns the outcome of each task of call.
func (h *harness) waitForOutcomes(call *pendingCall) []string {
	h.t.Helper()
	h.waitUntil("the batch is done", func() bool { return call.done })
	if call.err != nil {
		h.t.Fatalf("%v; log:\n%s", call.err, h.log)
	}
	return h.listOutcomes(call.results)
}

// listOutcomes returns each result's text or code, or "-" if it is nil.
func (h *harness) listOutcomes(results []*programpb.TaskResult) (outcomes []string) {
	h.t.Helper()
	for _, result := range results {
		switch {
		case result == nil:
			outcomes = append(outcomes, "-")
		case result.FailureCode != "":
			outcomes = append(outcomes, result.FailureCode)
		case result.Rejection != "":
			outcomes = append(outcomes, "rejected")
		default:
			_, completion := executiontest.DecodeResult(h.t, result)
			var text string
			if err := payload.Unmarshal(completion.Result, &text); err != nil {
				h.t.Fatal(err)
			}
			outcomes = append(outcomes, completion.ErrorCode+text)
		}
	}
	return outcomes
}

func (h *harness) requireOutcomes(call *pendingCall, expected ...string) {
	h.t.Helper()
	if actual := h.waitForOutcomes(call); strings.Join(actual, ",") != strings.Join(expected, ",") {
		h.t.Fatalf("outcomes are %.300q, expected %.300q; log:\n%s", actual, expected, h.log)
	}
}

func (h *harness) describeExecutable(path string) (manifest *programpb.Manifest, err error) {
	h.t.Helper()
	h.Describe(path, func(m *programpb.Manifest, e error) { manifest, err = m, e })
	h.waitUntil("Describe is done", func() bool { return manifest != nil || err != nil })
	return manifest, err
}

func (h *harness) newTask(program string, input faultyInput) *programpb.Task {
	return &programpb.Task{Name: program, Input: executiontest.Encode(h.t, input)}
}

func (h *harness) newEcho(text string) *programpb.Task {
	return h.newTask("echo", faultyInput{Text: text})
}

func (h *harness) getWorkerID() int {
	h.t.Helper()
	processID, _ := strconv.Atoi(h.waitForOutcomes(h.submitTasks(h.newTask("pid", faultyInput{})))[0])
	return processID
}

func (h *harness) getSharedWorkerCount() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.workerCounts[tierShared]
}

// waitForRun returns the ID of the process in which the task with markerPath started for the
// runCount-th time.
func (h *harness) waitForRun(markerPath string, runCount int) int {
	h.t.Helper()
	var lines []string
	h.waitUntil(fmt.Sprintf("run %d has started", runCount), func() bool {
		data, _ := os.ReadFile(markerPath)
		lines = strings.Fields(string(data))
		return len(lines) >= runCount
	})
	processID, err := strconv.Atoi(lines[runCount-1])
	if err != nil || processID <= 1 {
		h.t.Fatalf("marker file has the lines %q", lines)
	}
	return processID
}

// newPollTask returns a task that runs until release is called, and its marker file.
func (h *harness) newPollTask(text string) (task *programpb.Task, markerPath string, release func()) {
	directory := h.t.TempDir()
	input := faultyInput{Text: text, MarkerPath: filepath.Join(directory, "marker"), ReleasePath: filepath.Join(directory, "release")}
	return h.newTask("poll", input), input.MarkerPath, func() { h.writeFile(input.ReleasePath, nil) }
}

func (h *harness) writeFile(path string, data []byte) {
	h.t.Helper()
	if err := os.WriteFile(path, data, 0o700); err != nil {
		h.t.Fatal(err)
	}
}

func encodeBatch(tasks ...*programpb.Task) []byte {
	return wire.Encode(&programpb.TaskBatch{Tasks: tasks})
}

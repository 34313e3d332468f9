// Package worker is the subprocess side of the worker protocol: it executes the batches of its node,
// and stops a task that exceeds the node's limits.
package worker

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"syscall"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

const (
	// maxBufferedResultBytes is the size from which results are written before the end of their batch.
	maxBufferedResultBytes = 1 << 20
	// maxReusedBatchBytes keeps one large batch from counting against the memory limit forever.
	maxReusedBatchBytes = 4 << 20
)

// The exit statuses of a worker.
const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
)

// settings is nil unless a node started this process.
var settings *protocol.Settings

// The limits are applied during initialization, so that they cover the initializers of the program.
func init() {
	if len(os.Args) != 3 || os.Args[1] != protocol.Argument || json.Unmarshal([]byte(os.Args[2]), &settings) != nil || settings == nil {
		settings = nil
		return
	}
	syscall.CloseOnExec(protocol.RequestDescriptor)
	syscall.CloseOnExec(protocol.ResponseDescriptor)
	debug.SetMaxStack(settings.StackLimitBytes)
	// The collector must work harder before garbage could count against the limit.
	debug.SetMemoryLimit(settings.MemoryLimitBytes / 4 * 3)
	if err := limitAddressSpace(settings.MemoryLimitBytes, settings.AddressSpaceCutBytes); err != nil {
		fmt.Fprintf(os.Stderr, "reprise: cannot limit the worker's address space: %v\n", err)
	}
}

// Serve executes batches until the node closes the request pipe, and returns the exit status.
// If no node started the process, it prints how to deploy it.
func Serve(programRuntime *execution.Runtime) int {
	if settings == nil {
		fmt.Fprintf(os.Stderr, usageFormat, filepath.Base(os.Args[0]), strings.Join(programRuntime.GetManifest().Programs, ", "), os.Args[0])
		return exitUsage
	}
	runtime.GOMAXPROCS(1) // The watchdog tells a blocked task from a busy one by the run queue of one P.
	w := &worker{runtime: programRuntime, responses: openResponsePipe(), batchStarted: make(chan struct{}, 1)}
	if settings.ReportsLookAhead {
		programRuntime.SetLookAheadHandler(w.reportLookAhead)
	}
	go newWatchdog(w, *settings).watchTasks()
	// The caller may be locked to the main thread, where it cannot share coroutines.
	ended := make(chan error)
	go func() { ended <- w.serveBatches(bufio.NewReaderSize(openRequestPipe(), protocol.PipeBytes)) }()
	if err := <-ended; !errors.Is(err, io.EOF) {
		fmt.Fprintf(os.Stderr, "reprise: %v\n", err)
		return exitFailure
	}
	return exitSuccess
}

const usageFormat = `%s contains Reprise programs (%s). The nodes of a cluster run it.

Deploy it to a running cluster:
    reprise deploy %s

Or start a local cluster with its source directory:
    reprise dev DIRECTORY
`

// worker is the state that the executing goroutine shares with the watchdog.
type worker struct {
	runtime *execution.Runtime
	// batchStarted wakes an idle watchdog.
	batchStarted chan struct{}

	// mutex guards the fields below. User code never runs while it is held.
	mutex     sync.Mutex
	responses io.Writer
	// results is a KindResults frame with the results that have not been written.
	results []byte
	// pendingCount is the number of tasks of the current batch that have no result.
	pendingCount int
	// finishedCount counts the tasks of all batches, and so identifies the task in progress.
	finishedCount uint64
	unbuffered    bool
}

func (w *worker) serveBatches(requests io.Reader) error {
	w.writeMessage(protocol.KindManifest, w.runtime.GetManifest())
	var buffer []byte
	for {
		kind, batch, err := protocol.ReadFrame(requests, buffer)
		if err != nil {
			return err
		}
		if kind != protocol.KindBatch && kind != protocol.KindUnbufferedBatch {
			return fmt.Errorf("frame kind %d is not a batch", kind)
		}
		if err := w.executeBatch(batch, kind == protocol.KindUnbufferedBatch); err != nil {
			return err
		}
		// The collector and the watchdog run now, while no task waits, instead of preempting the next batch.
		runtime.Gosched()
		buffer = batch
		if cap(buffer) > maxReusedBatchBytes {
			buffer = nil
		}
	}
}

func (w *worker) executeBatch(batch []byte, unbuffered bool) error {
	taskCount, err := protocol.CountElements(batch)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	w.results, w.pendingCount, w.unbuffered = protocol.BeginFrame(w.results, protocol.KindResults), taskCount, unbuffered
	w.mutex.Unlock()
	select {
	case w.batchStarted <- struct{}{}:
	default:
	}

	var task programpb.Task
	w.runtime.ExecuteAll(func() *programpb.Task {
		for len(batch) > 0 {
			var encoded []byte
			encoded, batch, _ = protocol.CutElement(batch) // CountElements has checked the list.
			task = programpb.Task{}
			err := task.UnmarshalVTUnsafe(encoded)
			if err == nil {
				return &task
			}
			w.addResult(&programpb.TaskResult{Rejection: "the task is malformed: " + err.Error()})
		}
		return nil
	}, w.addResult)
	return nil
}

func (w *worker) addResult(result *programpb.TaskResult) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.results = protocol.AppendElement(w.results, result)
	w.pendingCount--
	w.finishedCount++
	if w.pendingCount == 0 || w.unbuffered || len(w.results) > maxBufferedResultBytes {
		w.flushResultsLocked()
	}
}

// reportLookAhead first returns the garbage of the stage that has ended, which must not count against the next.
func (w *worker) reportLookAhead() {
	debug.FreeOSMemory()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeFrame(protocol.BeginFrame(nil, protocol.KindLookAhead))
}

func (w *worker) flushResultsLocked() {
	w.writeFrame(w.results)
	w.results = protocol.BeginFrame(w.results, protocol.KindResults)
}

func (w *worker) writeMessage(kind protocol.Kind, message wire.Message) {
	w.writeFrame(wire.Append(protocol.BeginFrame(nil, kind), message))
}

// writeFrame ends the process if the node no longer reads.
func (w *worker) writeFrame(frame []byte) {
	if _, err := w.responses.Write(protocol.FinishFrame(frame)); err != nil {
		fmt.Fprintf(os.Stderr, "reprise: %v\n", err)
		os.Exit(exitFailure)
	}
}

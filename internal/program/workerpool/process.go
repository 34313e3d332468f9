package workerpool

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// workerEnvironment is all that a worker inherits. One thread of Go code avoids the wake-ups of idle
// threads, and a worker's live heap is so small that the default GOGC would collect too often.
var workerEnvironment = []string{"GOMAXPROCS=1", "GOGC=400"}

const (
	// A file that was just written is busy (ETXTBSY) while a concurrently forked child of the node
	// still has the descriptor open, which is until that child's exec.
	busyRetryInterval = 10 * time.Millisecond
	// outputDrainTimeout bounds the wait for the output of a process that has exited, which a process
	// that it started may keep open.
	outputDrainTimeout = time.Second
)

// process is a running executable and its pipes. Cancelling ctx kills it.
type process struct {
	ctx      context.Context
	kill     context.CancelCauseFunc
	path     string
	settings protocol.Settings
	command  *exec.Cmd

	requests      *os.File
	rawRequests   syscall.RawConn
	responses     *bufio.Reader
	responseTimes timedReader
	output        *outputMonitor
	// isInLookAhead is set from a protocol.KindLookAhead until the next result.
	isInLookAhead bool
	// pendingWriteCount counts the goroutines of writeFrame that still use their frame.
	pendingWriteCount atomic.Int32
	// exited is closed once the process has been reaped and its output has been read.
	exited chan struct{}
}

// spawnProcess starts the executable at path as a worker.
func spawnProcess(ctx context.Context, path string, settings protocol.Settings, logger *slog.Logger) (*process, error) {
	for {
		child, err := trySpawnProcess(ctx, path, settings, logger)
		if err == nil {
			return child, nil
		}
		if !errors.Is(err, syscall.ETXTBSY) || !contexttime.Sleep(ctx, busyRetryInterval) {
			return nil, explainSpawnError(path, err)
		}
	}
}

func trySpawnProcess(ctx context.Context, path string, settings protocol.Settings, logger *slog.Logger) (_ *process, err error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	encodedSettings, err := json.Marshal(settings)
	if err != nil {
		return nil, err
	}
	child := &process{path: path, settings: settings, exited: make(chan struct{})}
	child.ctx, child.kill = context.WithCancelCause(ctx)
	defer func() {
		if err != nil {
			child.kill(err)
		}
	}()

	// The parent's ends are closed with the context, which also interrupts reads and writes.
	requestReader, requestWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer requestReader.Close()
	context.AfterFunc(child.ctx, func() { requestWriter.Close() })
	responseReader, responseWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer responseWriter.Close()
	context.AfterFunc(child.ctx, func() { responseReader.Close() })
	child.responseTimes = timedReader{reader: responseReader, startTime: time.Now()}
	child.requests, child.responses = requestWriter, bufio.NewReaderSize(&child.responseTimes, protocol.PipeBytes)
	child.rawRequests, err = requestWriter.SyscallConn()
	if err != nil {
		return nil, err
	}

	_ = child.rawRequests.Control(enlargePipe) // It fails only if the context has closed the pipe.

	child.output = &outputMonitor{logger: logger.With("executable", path)}
	command := exec.CommandContext(child.ctx, absolutePath, protocol.Argument, string(encodedSettings))
	command.Env, command.Dir, command.SysProcAttr = workerEnvironment, "/", getProcessAttributes()
	command.Stdout, command.Stderr, command.WaitDelay = child.output, child.output, outputDrainTimeout
	command.ExtraFiles = []*os.File{requestReader, responseWriter} // Descriptors 3 and 4.
	if err := startCommand(command); err != nil {
		return nil, err
	}
	child.command = command
	go func() {
		_ = command.Wait() // waitForExit examines ProcessState.
		child.output.flushLine()
		close(child.exited)
	}()
	return child, nil
}

func (c *process) readManifest() (*programpb.Manifest, error) {
	kind, body, err := protocol.ReadFrame(c.responses, nil)
	if err != nil {
		return nil, err
	}
	manifest := &programpb.Manifest{}
	if kind != protocol.KindManifest || manifest.UnmarshalVT(body) != nil {
		return nil, errors.New("its first frame is not a manifest")
	}
	if manifest.ProtocolVersion > protocol.Version {
		return nil, fmt.Errorf("its manifest has protocol version %d, but this release supports version %d", manifest.ProtocolVersion, protocol.Version)
	} else if manifest.ProtocolVersion < protocol.Version || len(manifest.Deadlines) < len(manifest.Programs) {
		return nil, fmt.Errorf("it is from one of the first three SDKs; rebuild it to deploy it, or run '%s verify' to audit its transactions", buildinfo.Bridge6.Name)
	}
	return manifest, nil
}

// writeFrame never blocks. It writes what fits into the pipe at once, which saves the wake-up of a
// goroutine for most batches. The next frame follows only after the worker has read all of this one.
// Errors are ignored, because the reader of the responses sees the process end.
func (c *process) writeFrame(frame []byte) {
	_ = c.rawRequests.Write(func(descriptor uintptr) bool {
		if writtenBytes, err := syscall.Write(int(descriptor), frame); err == nil {
			frame = frame[writtenBytes:]
		}
		return true
	})
	if len(frame) > 0 {
		c.pendingWriteCount.Add(1)
		go func() {
			_, _ = c.requests.Write(frame)
			c.pendingWriteCount.Add(-1)
		}()
	}
}

package workerpool

import (
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// exitReport says why a worker has ended.
type exitReport struct {
	description string
	// failure is the result of the interrupted task if it turns out to be the cause. It is nil if no
	// task can be the cause.
	failure *programpb.TaskResult
	// reportedByWorker means that the worker wrote all earlier results and then failure.
	reportedByWorker bool
	// killedFromOutside means that a signal or a shortage of the machine ended the worker.
	killedFromOutside bool
}

// waitForExit ends the process after its last frame, which was failure or led to readErr.
func (c *process) waitForExit(failure *programpb.TaskResult, readErr error) exitReport {
	// At the end of its pipe the process is exiting by itself, and a kill could replace its status.
	if !errors.Is(readErr, io.EOF) && !errors.Is(readErr, io.ErrUnexpectedEOF) {
		c.kill(readErr)
	}
	<-c.exited
	killCause := context.Cause(c.ctx)
	c.kill(nil)

	state, crash := c.command.ProcessState, &c.output.crash
	description := strings.TrimSuffix(fmt.Sprintf("%v: %s", state, crash.fatalLine), ": ")
	switch {
	case failure != nil:
		return exitReport{description: failure.FailureMessage, failure: failure, reportedByWorker: true}
	case killCause != nil:
		exit := exitReport{description: killCause.Error()}
		if errors.Is(killCause, errHeartbeatTimeout) && c.getSilentCPUTime() > c.settings.TimeLimit {
			exit.failure = c.settings.NewCPUFailure()
		}
		return exit
	case state == nil || !state.Exited() || crash.isExternal():
		return exitReport{description: description, killedFromOutside: true}
	case crash.isStackOverflow():
		failure = c.settings.NewStackFailure()
	case crash.isShortage() && crash.exceedsMemoryLimit(c.settings.MemoryLimitBytes):
		failure = c.settings.NewMemoryFailure()
	case crash.isShortage():
		return exitReport{description: description, killedFromOutside: true}
	default:
		failure = &programpb.TaskResult{
			FailureCode: abortcode.WorkerCrash, FailureMessage: "one step ended its worker with " + description,
		}
	}
	return exitReport{description: state.String(), failure: failure}
}

// getSilentCPUTime returns a lower bound on the user time that an exited process used after its last frame. Before
// that frame, its one thread of Go code cannot have used more than the elapsed time. System time is left out, because
// a machine that is short of memory spends it on reclaiming pages.
func (c *process) getSilentCPUTime() time.Duration {
	if c.command.ProcessState == nil {
		return 0
	}
	return c.command.ProcessState.UserTime() - c.responseTimes.lastReadOffset
}

// timedReader records when it last returned data.
type timedReader struct {
	reader    io.Reader
	startTime time.Time
	// lastReadOffset counts from startTime.
	lastReadOffset time.Duration
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	if byteCount > 0 {
		r.lastReadOffset = time.Since(r.startTime)
	}
	return byteCount, err
}

func (c *process) explainMissingManifest(exit exitReport) error {
	message := fmt.Sprintf("the executable did not start as a Reprise program, whose main function calls reprise.Serve: %s", exit.description)
	if output := strings.TrimSpace(strings.ToValidUTF8(string(c.output.firstBytes), "?")); output != "" {
		message += "; its output was: " + output
	}
	return errors.New(message)
}

// explainSpawnError names the platform of an executable that this machine cannot run.
func explainSpawnError(path string, err error) error {
	nodePlatform := runtime.GOOS + "/" + runtime.GOARCH
	if information, readErr := buildinfo.ReadFile(path); readErr == nil {
		settings := map[string]string{}
		for _, setting := range information.Settings {
			settings[setting.Key] = setting.Value
		}
		if filePlatform := settings["GOOS"] + "/" + settings["GOARCH"]; filePlatform != nodePlatform {
			return fmt.Errorf("the executable was built for %s, but this node runs %s: %w", filePlatform, nodePlatform, err)
		}
	}
	if errors.Is(err, syscall.ENOEXEC) {
		return fmt.Errorf("the file is not an executable for %s: %w", nodePlatform, err)
	}
	return fmt.Errorf("cannot start the executable: %w", err)
}

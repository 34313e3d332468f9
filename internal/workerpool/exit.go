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

	"github.com/gendry-freight/reprise/internal/abortcode"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
)

// exitReport says why a worker has ended.
type exitReport struct {
	description string
	// failure is the result of the interrupted task if it turns out to be the cause. It is nil if no
	// task can be the cause.
	failure *programpb.TaskResult
	// reportedByWorker means that the worker wrote all earlier results and then failure.
	reportedByWorker  bool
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

	state, fatalLine := c.command.ProcessState, c.output.fatalLine
	switch {
	case failure != nil:
		return exitReport{description: failure.FailureMessage, failure: failure, reportedByWorker: true}
	case killCause != nil:
		exit := exitReport{description: killCause.Error()}
		if errors.Is(killCause, errHeartbeatTimeout) && state != nil && state.UserTime()+state.SystemTime() > c.settings.TimeLimit {
			exit.failure = c.settings.NewCPUFailure()
		}
		return exit
	case state == nil || !state.Exited() || strings.HasPrefix(fatalLine, quitMarker):
		return exitReport{description: state.String(), killedFromOutside: true}
	case strings.Contains(fatalLine, "stack overflow"):
		failure = c.settings.NewStackFailure()
	case strings.Contains(fatalLine, "out of memory") || strings.Contains(fatalLine, "cannot allocate memory"):
		failure = c.settings.NewMemoryFailure()
	default:
		failure = &programpb.TaskResult{
			FailureCode:    abortcode.WorkerCrash,
			FailureMessage: strings.TrimSuffix(fmt.Sprintf("one step ended its worker with %v: %s", state, fatalLine), ": "),
		}
	}
	return exitReport{description: state.String(), failure: failure}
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

//go:build !linux

package workerpool

import (
	"os/exec"
	"syscall"
	"time"
)

func startCommand(command *exec.Cmd) error { return command.Start() }

// getProcessAttributes sets nothing. A worker detects the end of its node by the end of its requests,
// or, while it executes a task, by a failed heartbeat.
func getProcessAttributes() *syscall.SysProcAttr { return nil }

// enlargePipe does nothing, because only Linux can resize a pipe.
func enlargePipe(uintptr) {}

// measuresCPUTime tells whether getUsedTime stands still while the process is idle.
const measuresCPUTime = false

var startTime = time.Now()

// getUsedTime returns elapsed time, because only Linux has a clock for the CPU time of another process.
func (*process) getUsedTime() time.Duration { return time.Since(startTime) }

// lowerPriority is implemented only for Linux.
func (*process) lowerPriority() {}

//go:build !linux

package workerpool

import "syscall"

// getProcessAttributes sets nothing. A worker detects the end of its node by the end of its requests,
// or, while it executes a task, by a failed heartbeat.
func getProcessAttributes() *syscall.SysProcAttr { return nil }

// enlargePipe does nothing, because only Linux can resize a pipe.
func enlargePipe(uintptr) {}

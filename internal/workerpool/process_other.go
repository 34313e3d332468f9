//go:build !linux

package workerpool

import "syscall"

// getProcessAttributes sets nothing. A worker detects the end of its node by the end of its requests,
// or, while it executes a task, by a failed heartbeat.
func getProcessAttributes() *syscall.SysProcAttr { return nil }

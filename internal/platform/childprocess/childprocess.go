// Package childprocess runs commands that cannot outlive the calling process.
package childprocess

import (
	"os/exec"
	"runtime"
)

// Run starts command, calls onStart unless it is nil, and waits for the command to end. On Linux the
// kernel kills the command when this process dies, even by SIGKILL.
func Run(command *exec.Cmd, onStart func()) error {
	// Linux sends the parent-death signal when the creating thread ends, so the thread is held throughout.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setParentDeathSignal(command)
	if err := command.Start(); err != nil {
		return err
	}
	if onStart != nil {
		onStart()
	}
	return command.Wait()
}

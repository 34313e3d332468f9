package workerpool

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// requestPipeBytes holds a batch of about 1,000 small tasks.
const requestPipeBytes = 256 << 10

// getProcessAttributes makes the kernel kill a worker with its node, even one that is stopped or has
// not reached Serve. The signal also comes if the forking thread ends, and the worker is then replaced.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// enlargePipe lets a large batch be written in one call. If the kernel refuses, it takes several.
func enlargePipe(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETPIPE_SZ, requestPipeBytes)
}

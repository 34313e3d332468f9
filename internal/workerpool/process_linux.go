package workerpool

import "syscall"

// getProcessAttributes makes the kernel kill a worker with its node, even one that is stopped or has
// not reached Serve. The signal also comes if the forking thread ends, and the worker is then replaced.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

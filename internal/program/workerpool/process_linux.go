package workerpool

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// requestPipeBytes holds a batch of about 1,000 small tasks.
const requestPipeBytes = 256 << 10

// workerTimerSlack keeps the monitor thread of a worker's runtime from polling every 20 µs (journal/wake-ups.md). A
// worker's only timer is its watchdog's, which counts CPU time and samples.
const workerTimerSlack = 2 * time.Millisecond

// startCommand starts command with workerTimerSlack, which a process inherits from the thread that forks it.
func startCommand(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ownSlack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err == nil {
		setTimerSlack(workerTimerSlack)
		defer setTimerSlack(time.Duration(ownSlack))
	}
	return command.Start()
}

// setTimerSlack ignores a refusal, which only costs CPU time.
func setTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
}

// getProcessAttributes makes the kernel kill a worker with its node, even one that is stopped or has
// not reached Serve. The signal also comes if the forking thread ends, and the worker is then replaced.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// enlargePipe lets a large batch be written in one call. If the kernel refuses, it takes several.
func enlargePipe(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETPIPE_SZ, requestPipeBytes)
}

// measuresCPUTime tells whether getUsedTime stands still while the process is idle.
const measuresCPUTime = true

// getUsedTime returns the CPU time of the process, or zero once it has exited.
func (p *process) getUsedTime() time.Duration {
	const schedulerClock = 2 // The clock's ID is that of clock_getcpuclockid(3).
	var value unix.Timespec
	_ = unix.ClockGettime(int32(^p.command.Process.Pid<<3|schedulerClock), &value)
	return time.Duration(value.Nano())
}

// lowPriorityNiceness leaves a worker about 3% of a core that another thread needs.
const lowPriorityNiceness = 15

// lowerPriority visits the threads, because each has its own priority. An error only costs fairness.
func (p *process) lowerPriority() {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.command.Process.Pid))
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, lowPriorityNiceness)
		}
	}
}

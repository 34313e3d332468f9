package timerslack

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

const (
	// monitorSlack is also the delay that it adds to preemption, and to taking a P from a blocked system call.
	monitorSlack = 5 * time.Millisecond
	// scanInterval is how long a thread that the monitor thread has started may keep the slack that it inherits.
	scanInterval = time.Second
	// slackSignal is a real-time signal that neither the runtime nor the C library uses.
	slackSignal = 62
)

// RelaxMonitorThread raises the timer slack of the monitor thread. Until ctx ends, it then gives each new thread the
// slack of the caller.
func RelaxMonitorThread(ctx context.Context) error {
	defaultSlack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err == nil {
		err = installSignalHandler()
	}
	var knownIDs []int
	for err == nil {
		knownIDs, err = updateNewThreads(knownIDs, time.Duration(defaultSlack))
		if err == nil && !contexttime.Sleep(ctx, scanInterval) {
			return nil
		}
	}
	return fmt.Errorf("set the timer slack: %w", err)
}

func updateNewThreads(knownIDs []int, defaultSlack time.Duration) (threadIDs []int, err error) {
	// The runtime starts the monitor thread before any other except the main thread.
	const monitorIndex = 1
	threadIDs, err = listThreadIDs()
	for index, threadID := range threadIDs {
		slack := defaultSlack
		if index == monitorIndex {
			slack = monitorSlack
		}
		if err == nil && !slices.Contains(knownIDs, threadID) {
			err = setThreadSlack(threadID, slack)
		}
	}
	return threadIDs, err
}

// listThreadIDs returns the threads of this process in the order of their creation.
func listThreadIDs() ([]int, error) {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	threadIDs := make([]int, len(names))
	for index := 0; index < len(names) && err == nil; index++ {
		threadIDs[index], err = strconv.Atoi(names[index])
	}
	return threadIDs, err
}

// getSignalHandler returns the address of a handler that sets its thread's timer slack to the signal's value.
func getSignalHandler() uintptr

// installSignalHandler keeps the flags, the mask and the restorer that the runtime has installed for every signal.
func installSignalHandler() error {
	var action struct{ handler, flags, restorer, mask uintptr }
	const maskBytes = unsafe.Sizeof(action.mask)
	_, _, errno := unix.RawSyscall6(
		unix.SYS_RT_SIGACTION, slackSignal, 0, uintptr(unsafe.Pointer(&action)), maskBytes, 0, 0)
	if errno == 0 {
		action.handler = getSignalHandler()
		_, _, errno = unix.RawSyscall6(
			unix.SYS_RT_SIGACTION, slackSignal, uintptr(unsafe.Pointer(&action)), 0, maskBytes, 0, 0)
	}
	if errno != 0 {
		return os.NewSyscallError("rt_sigaction", errno)
	}
	return nil
}

// setThreadSlack sends a signal, because without CAP_SYS_NICE a thread can set only its own slack, and no goroutine
// ever runs on the monitor thread.
func setThreadSlack(threadID int, slack time.Duration) error {
	const queuedCode = -1 // SI_QUEUE
	information := struct {
		signal, errno, code, _, processID, userID int32
		value                                     time.Duration
		_                                         [96]byte
	}{signal: slackSignal, code: queuedCode, value: slack}
	_, _, errno := unix.RawSyscall6(unix.SYS_RT_TGSIGQUEUEINFO,
		uintptr(os.Getpid()), uintptr(threadID), slackSignal, uintptr(unsafe.Pointer(&information)), 0, 0)
	if errno != 0 && errno != unix.ESRCH {
		return os.NewSyscallError("rt_tgsigqueueinfo", errno)
	}
	return nil
}

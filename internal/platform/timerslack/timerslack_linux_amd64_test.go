package timerslack

import (
	"context"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestNewThreadGetsTheDefaultSlack(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	testkit.RequireNoError(t, RelaxMonitorThread(ctx))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// This stands for a thread that the monitor thread has started.
	testkit.RequireNoError(t, unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(monitorSlack), 0, 0, 0))
	const expected = 40 * time.Microsecond
	_, err := updateNewThreads(nil, expected)
	testkit.RequireNoError(t, err)
	if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); time.Duration(slack) != expected {
		t.Errorf("the thread has a slack of %d ns (%v), expected %v", slack, err, expected)
	}
}

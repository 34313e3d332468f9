package eventloop

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// alarm calls a function after a delay. It is a timerfd because an idle Go runtime rounds the wait for
// its own timers up to whole milliseconds (journal/event-loop-timers.md).
type alarm struct {
	descriptor int
	file       *os.File
}

func newAlarm(onExpiry func()) (*alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	go func() {
		var expirationCount [8]byte
		for {
			if _, err := file.Read(expirationCount[:]); err != nil {
				return
			}
			onExpiry()
		}
	}()
	return &alarm{descriptor: descriptor, file: file}, nil
}

// setDelay replaces the pending expiry. The delay must be positive.
func (a *alarm) setDelay(delay time.Duration) {
	if err := unix.TimerfdSettime(a.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil); err != nil {
		panic(fmt.Sprintf("set timerfd to %v: %v", delay, err))
	}
}

func (a *alarm) closeTimer() { a.file.Close() }

package socketloop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxEventsPerRound bounds the time for which ready sockets delay a deadline or a callback.
const maxEventsPerRound = 64

// poller is an edge-triggered epoll instance. Each write to wakeUpFile and each expiry of the timer is an edge, so
// neither is ever read.
type poller struct {
	epollDescriptor int
	// timerDescriptor is a timerfd, because the timeout of epoll_wait is in whole milliseconds.
	timerDescriptor int
	// timerDeadline is noDeadline unless an event of the timer is yet to be received.
	timerDeadline time.Duration
	// wakeUpFile is an eventfd. As an os.File, it can be written concurrently with closePoller.
	wakeUpFile   *os.File
	kernelEvents [maxEventsPerRound]unix.EpollEvent
	events       []event
}

func newPoller() (*poller, error) {
	epollDescriptor, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timerDescriptor, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	wakeUpDescriptor, wakeUpErr := unix.Eventfd(0, unix.EFD_CLOEXEC)
	p := &poller{
		epollDescriptor: epollDescriptor, timerDescriptor: timerDescriptor, timerDeadline: noDeadline,
		wakeUpFile: os.NewFile(uintptr(wakeUpDescriptor), "eventfd"),
	}
	err := errors.Join(epollErr, timerErr, wakeUpErr)
	if err == nil {
		err = errors.Join(p.watchEvents(timerDescriptor, unix.EPOLLIN), p.watchEvents(wakeUpDescriptor, unix.EPOLLIN))
	}
	if err != nil {
		p.closePoller()
		return nil, err
	}
	growDescriptorTable()
	return p, nil
}

// growDescriptorTable makes room for the connections of a burst, in the background. Linux doubles the table on demand,
// and then blocks the callers for an RCU grace period, which is tens of milliseconds.
var growDescriptorTable = sync.OnceFunc(func() {
	const descriptorCount = 1 << 14
	go func() {
		var limit unix.Rlimit
		_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
		highest := int(min(descriptorCount, limit.Cur)) - 1
		if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest); err == nil {
			unix.Close(descriptor)
		}
	}()
})

func (p *poller) watchEvents(descriptor int, mask uint32) error {
	event := unix.EpollEvent{Events: mask | unix.EPOLLET, Fd: int32(descriptor)}
	return unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &event)
}

func (p *poller) addDescriptor(descriptor int) error {
	return p.watchEvents(descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP)
}

// removeDescriptor is needed despite the close that follows, because a child process may hold a copy until its exec.
func (p *poller) removeDescriptor(descriptor int) {
	_ = unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // It fails only for invalid arguments.
}

// requestEvent does nothing, because epoll reports every change.
func (p *poller) requestEvent(int, readiness) {}

// waitForEvents blocks until deadline at most. The result is valid until the next call.
func (p *poller) waitForEvents(deadline time.Duration) []event {
	timeout := 0
	if delay := deadline - readClock(); delay > 0 {
		timeout = -1
		// A timer that is too early stays, so timeouts that never expire cost no system calls.
		if deadline < p.timerDeadline {
			p.timerDeadline = deadline
			setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
			if err := unix.TimerfdSettime(p.timerDescriptor, 0, &setting, nil); err != nil {
				panic(fmt.Sprintf("set timerfd to %v: %v", delay, err))
			}
		}
	}
	eventCount, err := unix.EpollWait(p.epollDescriptor, p.kernelEvents[:], timeout)
	if err != nil && err != unix.EINTR {
		panic(fmt.Sprintf("epoll_wait: %v", err))
	}
	p.events = p.events[:0]
	for _, received := range p.kernelEvents[:max(eventCount, 0)] {
		if int(received.Fd) == p.timerDescriptor {
			p.timerDeadline = noDeadline
		}
		p.events = append(p.events, event{int(received.Fd), convertEventMask(received.Events)})
	}
	return p.events
}

func convertEventMask(mask uint32) (result readiness) {
	if mask&unix.EPOLLIN != 0 {
		result |= readable
	}
	if mask&(unix.EPOLLOUT|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		result |= writable
	}
	if mask&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		result |= ended
	}
	return result
}

// wakeUp ends the present or the next waitForEvents. It may be called from any goroutine.
func (p *poller) wakeUp() {
	var increment [8]byte
	binary.NativeEndian.PutUint64(increment[:], 1)
	_, _ = p.wakeUpFile.Write(increment[:]) // It fails only after closePoller.
}

func (p *poller) closePoller() {
	unix.Close(p.epollDescriptor)
	unix.Close(p.timerDescriptor)
	p.wakeUpFile.Close()
}

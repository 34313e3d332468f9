//go:build !linux

package socketloop

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// poller uses poll(2), whose cost grows with the number of waiting sockets, and whose timeout is in whole
// milliseconds. That suffices for development.
type poller struct {
	wakeUpReader, wakeUpWriter *os.File
	requests                   map[int]readiness
}

func newPoller() (*poller, error) {
	reader, writer, err := os.Pipe()
	return &poller{wakeUpReader: reader, wakeUpWriter: writer, requests: map[int]readiness{}}, err
}

func (p *poller) addDescriptor(int) error         { return nil }
func (p *poller) removeDescriptor(descriptor int) { delete(p.requests, descriptor) }

// requestEvent asks for one event once a condition in awaited holds.
func (p *poller) requestEvent(descriptor int, awaited readiness) { p.requests[descriptor] = awaited }

// waitForEvents blocks until deadline at most.
func (p *poller) waitForEvents(deadline time.Duration) (events []event) {
	entries := []unix.PollFd{{Fd: int32(p.wakeUpReader.Fd()), Events: unix.POLLIN}}
	for descriptor, awaited := range p.requests {
		entry := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}
		if awaited == writable {
			entry.Events = unix.POLLOUT
		}
		entries = append(entries, entry)
	}
	timeout := min(max(deadline-readClock(), 0), time.Hour) + time.Millisecond - 1
	if _, err := unix.Poll(entries, int(timeout.Milliseconds())); err != nil && err != unix.EINTR {
		panic(fmt.Sprintf("poll: %v", err))
	}
	if entries[0].Revents != 0 {
		_, _ = p.wakeUpReader.Read(make([]byte, 1)) // A byte that remains causes another wake-up.
	}
	for _, entry := range entries[1:] {
		if descriptor := int(entry.Fd); entry.Revents != 0 {
			events = append(events, event{descriptor, p.requests[descriptor]})
			delete(p.requests, descriptor)
		}
	}
	return events
}

// wakeUp ends the present or the next waitForEvents. It may be called from any goroutine.
func (p *poller) wakeUp() {
	_, _ = p.wakeUpWriter.Write([]byte{0}) // It fails only after closePoller.
}

func (p *poller) closePoller() {
	p.wakeUpWriter.Close()
	p.wakeUpReader.Close()
}

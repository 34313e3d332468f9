package worker

import (
	"io"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// rawWaitTimeout is how long a worker waits for its next batch without telling the Go scheduler.
const rawWaitTimeout = 20 * time.Millisecond

// requestPipe reads the node's requests with raw system calls while they keep arriving.
//
// In an ordinary blocking read the runtime hands the only P to another thread and parks its monitor
// thread, and undoes both when the read returns. Those wake-ups cost more than a small batch. A raw
// call keeps the P, and delays the worker's other goroutines by at most rawWaitTimeout.
// See journal/worker-exchange.md.
type requestPipe struct {
	file *os.File
}

func openRequestPipe() io.Reader {
	return requestPipe{os.NewFile(protocol.RequestDescriptor, "requests")}
}

func (p requestPipe) Read(buffer []byte) (int, error) {
	request := unix.PollFd{Fd: protocol.RequestDescriptor, Events: unix.POLLIN}
	timeout := unix.NsecToTimespec(rawWaitTimeout.Nanoseconds())
	for {
		// ppoll subtracts the elapsed time from timeout, so preemption signals do not extend the wait.
		readyCount, _, errno := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		if errno == syscall.EINTR {
			continue
		}
		if errno == 0 && readyCount == 1 {
			byteCount, _, errno := syscall.RawSyscall(unix.SYS_READ, protocol.RequestDescriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
			if errno == 0 && byteCount > 0 {
				return int(byteCount), nil
			}
		}
		return p.file.Read(buffer) // It also reports the end of the pipe and errors.
	}
}

// responsePipe writes with raw system calls. If the node's thread preempts an ordinary call, the runtime takes the P
// away, and its monitor thread then polls every 20 µs. Keeping the P delays nobody: the watchdog needs the writer's mutex.
type responsePipe struct{}

func openResponsePipe() io.Writer { return responsePipe{} }

func (responsePipe) Write(frame []byte) (writtenBytes int, err error) {
	for writtenBytes < len(frame) {
		byteCount, _, errno := syscall.RawSyscall(unix.SYS_WRITE, protocol.ResponseDescriptor,
			uintptr(unsafe.Pointer(&frame[writtenBytes])), uintptr(len(frame)-writtenBytes))
		if errno == 0 {
			writtenBytes += int(byteCount)
		} else if errno != syscall.EINTR {
			return writtenBytes, os.NewSyscallError("write responses", errno)
		}
	}
	return writtenBytes, nil
}

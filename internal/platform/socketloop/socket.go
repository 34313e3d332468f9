package socketloop

import (
	"cmp"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readiness is a set of conditions of a socket.
type readiness uint8

const (
	readable readiness = 1 << iota
	writable
	// ended means that the stream has ended or failed, so that no read blocks again.
	ended
)

type event struct {
	descriptor int
	readiness  readiness
}

// Socket is a TCP connection that blocks its goroutine until AttachTo, and only its task afterwards. A slow setup,
// such as a TLS handshake, can thus run outside the loop.
type Socket struct{ net.Conn }

// NewSocket takes ownership of connection.
func NewSocket(connection *net.TCPConn) *Socket { return &Socket{connection} }

// AttachTo must be called by task, which is then the only one that may use and close the socket. It clears the
// deadlines. After an error the socket is closed.
func (s *Socket) AttachTo(task *Task) error {
	original := s.Conn.(*net.TCPConn)
	// Closing the original descriptor removes it from Go's poller, in which each packet would wake a thread.
	defer original.Close()
	raw, err := original.SyscallConn()
	if err != nil {
		return err
	}
	attached := &attachedSocket{
		task: task, localAddress: original.LocalAddr(), remoteAddress: original.RemoteAddr(),
		readiness: writable, readDeadline: noDeadline, writeDeadline: noDeadline,
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		attached.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err := cmp.Or(controlErr, err); err != nil {
		return err
	}
	if err := task.loop.poller.addDescriptor(attached.descriptor); err != nil {
		unix.Close(attached.descriptor)
		return err
	}
	s.Conn, task.loop.sockets[attached.descriptor] = attached, attached
	return nil
}

// Close closes the connection. The promoted method would not do: a defer before AttachTo would bind it to the original.
func (s *Socket) Close() error { return s.Conn.Close() }

// HasInput asks the kernel whether data, the end of the stream or an error has arrived. The socket must be attached.
func (s *Socket) HasInput() bool { return hasInput(s.Conn.(*attachedSocket).descriptor) }

// SkipTimeWait ends the outgoing stream, and makes Close free the local port at once. The socket must be attached. The
// peer reads the end of the stream, although a reset follows it.
func (s *Socket) SkipTimeWait() {
	descriptor := s.Conn.(*attachedSocket).descriptor
	// An error means that the connection has ended already.
	_ = unix.Shutdown(descriptor, unix.SHUT_WR)
	_ = unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
}

// maxLateBytes keeps a peer that never pauses from extending a read deadline without limit.
const maxLateBytes = 16 << 20

// attachedSocket implements net.Conn for one task.
type attachedSocket struct {
	task *Task
	// descriptor is non-blocking, and negative after Close.
	descriptor int
	// readiness may include conditions that do not hold, but lacks none for which no event is pending.
	readiness readiness
	// awaited is not empty while the task waits for this socket.
	awaited                     readiness
	readDeadline, writeDeadline time.Duration
	localAddress, remoteAddress net.Addr
	// lateBytes counts the bytes that were read after readDeadline.
	lateBytes int
}

func (s *attachedSocket) handleEvent(added readiness) {
	s.readiness |= added
	if s.awaited&added != 0 {
		s.task.continueTask()
	}
}

// waitForReadiness waits for any of the conditions in awaited.
func (s *attachedSocket) waitForReadiness(awaited readiness, deadline time.Duration) error {
	for {
		switch {
		case s.descriptor < 0 || s.task.loop.isStopped:
			return net.ErrClosed
		case deadline != noDeadline && deadline <= readClock():
			return os.ErrDeadlineExceeded
		case s.readiness&awaited != 0:
			return nil
		}
		s.task.loop.poller.requestEvent(s.descriptor, awaited)
		s.awaited = awaited
		s.task.waitUntil(deadline)
		s.awaited = 0
	}
}

// Read returns input that has arrived even after the deadline, since other tasks may have delayed this one.
func (s *attachedSocket) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		waitErr := s.waitForReadiness(readable|ended, s.readDeadline)
		isLate := waitErr == os.ErrDeadlineExceeded && s.lateBytes < maxLateBytes
		if waitErr != nil && !isLate {
			return 0, waitErr
		}
		byteCount, err := receiveBytes(s.descriptor, buffer)
		switch {
		case err == unix.EAGAIN && isLate:
			return 0, waitErr
		case err == unix.EAGAIN:
			s.readiness &^= readable | ended
			continue
		case err != nil:
			return 0, os.NewSyscallError("read", err)
		case byteCount == 0:
			return 0, io.EOF
		case isLate:
			s.lateBytes += byteCount
		case byteCount < len(buffer): // The receive queue is empty, so the next read can wait without trying.
			s.readiness &^= readable
		}
		return byteCount, nil
	}
	return 0, nil
}

// Write tries the system call before it waits, so no other task runs between the call and the first byte unless the
// send buffer is full.
func (s *attachedSocket) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) {
		if err := s.waitForReadiness(writable, s.writeDeadline); err != nil {
			return writtenBytes, err
		}
		switch byteCount, err := sendBytes(s.descriptor, data[writtenBytes:]); err {
		case nil:
			writtenBytes += byteCount
		case unix.EAGAIN:
			s.readiness &^= writable
		default:
			return writtenBytes, os.NewSyscallError("write", err)
		}
	}
	return writtenBytes, nil
}

func (s *attachedSocket) Close() error {
	descriptor := s.descriptor
	if descriptor < 0 {
		return net.ErrClosed
	}
	s.descriptor = -1
	delete(s.task.loop.sockets, descriptor)
	s.task.loop.poller.removeDescriptor(descriptor)
	return unix.Close(descriptor)
}

func (s *attachedSocket) LocalAddr() net.Addr  { return s.localAddress }
func (s *attachedSocket) RemoteAddr() net.Addr { return s.remoteAddress }

func (s *attachedSocket) SetDeadline(deadline time.Time) error {
	s.readDeadline, s.lateBytes = convertDeadline(deadline), 0
	s.writeDeadline = s.readDeadline
	return nil
}

func (s *attachedSocket) SetReadDeadline(deadline time.Time) error {
	s.readDeadline, s.lateBytes = convertDeadline(deadline), 0
	return nil
}

func (s *attachedSocket) SetWriteDeadline(deadline time.Time) error {
	s.writeDeadline = convertDeadline(deadline)
	return nil
}

func convertDeadline(deadline time.Time) time.Duration {
	if deadline.IsZero() {
		return noDeadline
	}
	return deadline.Sub(clockOrigin)
}

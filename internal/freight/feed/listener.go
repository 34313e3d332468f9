package feed

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// acceptRetryDelay follows a failed accept, such as one for lack of file descriptors.
const acceptRetryDelay = 10 * time.Millisecond

// acceptConnection fails only once listener is closed.
func acceptConnection(listener net.Listener) (net.Conn, error) {
	for {
		accepted, err := listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return accepted, err
		}
		time.Sleep(acceptRetryDelay)
	}
}

// hasHTTP2Preface waits for the first bytes of an unencrypted connection, and leaves them unread.
func hasHTTP2Preface(socket *net.TCPConn) bool {
	const method = "PRI"
	buffer := make([]byte, len(method))
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Read(func(descriptor uintptr) bool { // The next read repeats an error.
			_, _, err := syscall.Recvfrom(int(descriptor), buffer, syscall.MSG_PEEK)
			return err != syscall.EAGAIN
		})
	}
	return string(buffer) == method
}

// Package loopback reserves TCP ports on 127.0.0.1 for servers that start later or restart.
package loopback

import (
	"fmt"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Reservations holds ports until Release. Its zero value is ready to use. It requires Linux.
//
// A reservation is a socket that is bound with SO_REUSEADDR and does not listen. Linux then assigns the
// port neither to an outgoing connection nor to a bind to port 0, and refuses connections to it. A server
// can still listen on it, because Go listeners set SO_REUSEADDR too.
type Reservations struct {
	sockets []io.Closer
}

// Reserve returns the host:port of preferredPort if it is positive and free, or else of any free port.
func (r *Reservations) Reserve(preferredPort int) (string, error) {
	if preferredPort > 0 {
		// Two reservations of an explicit port do not conflict, so an abstract socket serves as a lock.
		if lock, err := net.ListenPacket("unixgram", fmt.Sprintf("@reprise-port-%d", preferredPort)); err == nil {
			r.sockets = append(r.sockets, lock)
			if address, err := r.bindPort(preferredPort); err == nil {
				return address, nil
			}
		}
	}
	address, err := r.bindPort(0)
	if err != nil {
		return "", fmt.Errorf("reserve a loopback port: %w", err)
	}
	return address, nil
}

func (r *Reservations) bindPort(port int) (string, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		return "", err
	}
	unix.CloseOnExec(descriptor)
	r.sockets = append(r.sockets, os.NewFile(uintptr(descriptor), "port reservation"))
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return "", err
	}
	if err := unix.Bind(descriptor, &unix.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}); err != nil {
		return "", err
	}
	address, err := unix.Getsockname(descriptor)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("127.0.0.1:%d", address.(*unix.SockaddrInet4).Port), nil
}

// Release frees all ports.
func (r *Reservations) Release() {
	for _, socket := range r.sockets {
		socket.Close()
	}
	r.sockets = nil
}

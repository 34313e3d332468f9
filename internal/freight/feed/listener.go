package feed

import (
	"errors"
	"net"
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

// sessionListener passes established connections to an http.Server.
type sessionListener struct {
	// Listener is the origin of sessions.
	net.Listener
	sessions chan net.Conn
	closed   <-chan struct{}
}

func (l sessionListener) addSession(session net.Conn) {
	select {
	case l.sessions <- session:
	case <-l.closed:
		session.Close()
	}
}

func (l sessionListener) Accept() (net.Conn, error) {
	select {
	case session := <-l.sessions:
		return session, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

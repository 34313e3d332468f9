package fetch

import (
	"context"
	"errors"
	"net"
	"syscall"
)

// dialStream returns a connection, and the result of startSession for it.
func (t *requestTemplate) dialStream(ctx context.Context, protocols ...string) (socket, stream net.Conn, err error) {
	dialed, err := t.dialSocket(ctx)
	if err != nil {
		return nil, nil, err
	}
	socket = standardSocket{dialed}
	stream, err = t.startSession(ctx, socket, protocols...)
	if err != nil {
		socket.Close()
	}
	return socket, stream, err
}

// standardSocket is a TCP connection outside the socket loops.
type standardSocket struct{ *net.TCPConn }

// Write leaves a reset to the next read, which first returns a reply or an alert that has preceded it.
func (s standardSocket) Write(data []byte) (int, error) {
	byteCount, err := s.TCPConn.Write(data)
	if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
		return len(data), nil
	}
	return byteCount, err
}

// Close skips the state TIME_WAIT, in which a connection per request would use up the local ports.
func (s standardSocket) Close() error {
	_, _ = s.CloseWrite(), s.SetLinger(0) // An error means that the connection has ended already.
	return s.TCPConn.Close()
}

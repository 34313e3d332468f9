package fetch

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// standardConnection is one connection of a standardTransport. http.ClientConn never resends a request.
type standardConnection struct {
	endpoint *endpoint
	client   *http.ClientConn
	// session is nil without TLS. stream is not used for HTTP/2.
	session  *tls.Conn
	stream   framingRecorder
	isHTTP2  bool
	openTime time.Time

	// standardTransport.mutex guards the remaining fields. isUnused is set if the connection has been idle since the
	// last idle check.
	requestCount       int
	isShared, isUnused bool
}

// dialStandardConnection returns a connection with a reservation for one request.
func dialStandardConnection(ctx context.Context, e *endpoint) (*standardConnection, error) {
	c := &standardConnection{endpoint: e, openTime: time.Now(), requestCount: 1}
	stream, err := c.openStream(ctx)
	if err != nil {
		return nil, err
	}
	c.client, err = httpTransport.NewClientConn(context.WithValue(ctx, streamKey{}, stream), e.target.location.Scheme, e.target.address)
	if err == nil {
		err = c.client.Reserve()
	}
	if err != nil {
		stream.Close()
		return nil, c.findCause(err)
	}
	return c, nil
}

// streamKey is the context key under which httpTransport finds the established connection.
type streamKey struct{}

var httpTransport = &http.Transport{
	DialContext: getStream, DialTLSContext: getStream, ForceAttemptHTTP2: true,
	DisableCompression: true, MaxResponseHeaderBytes: maxReplyHeaderBytes,
}

func getStream(ctx context.Context, _, _ string) (net.Conn, error) {
	return ctx.Value(streamKey{}).(net.Conn), nil
}

func (c *standardConnection) openStream(ctx context.Context) (net.Conn, error) {
	socket, err := c.endpoint.target.dialSocket(ctx)
	if err != nil {
		return nil, err
	}
	c.stream.Conn, err = c.endpoint.target.startSession(ctx, standardSocket{socket}, protocolHTTP2, protocolHTTP1)
	if err != nil {
		socket.Close()
		return nil, err
	}
	c.session, _ = c.stream.Conn.(*tls.Conn)
	c.isHTTP2 = c.session != nil && c.session.ConnectionState().NegotiatedProtocol == protocolHTTP2
	if c.isHTTP2 {
		return c.session, nil
	}
	return &c.stream, nil
}

// exchangeRequest uses one reservation.
func (c *standardConnection) exchangeRequest(ctx context.Context, call *inFlightRequest) platform.FetchResult {
	var isWriteStarted atomic.Bool
	trace := &httptrace.ClientTrace{WroteHeaderField: func(string, []string) { isWriteStarted.Store(true) }}
	request := c.endpoint.target.newRequest(httptrace.WithClientTrace(ctx, trace), call)
	if !call.maySend() {
		c.client.Release()
		return platform.FetchResult{Status: platform.FetchRevoked}
	}
	response, err := c.client.RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
		return c.endpoint.classifyResponse(call, response, c.stream.hasInvalidFraming())
	}
	if c.client.Err() != nil {
		err = c.findCause(err)
	}
	// Only the end of ctx lets RoundTrip return while another goroutine may still write the request.
	if !isWriteStarted.Load() && ctx.Err() == nil {
		return c.endpoint.classifyConnectError(err)
	}
	return c.endpoint.classifyExchangeError(err)
}

// findCause returns the alert with which the server has refused the handshake of a closed connection, or else err.
// net/http does not always pass that alert on, but the session repeats it.
func (c *standardConnection) findCause(err error) error {
	if c.session == nil {
		return err
	}
	c.session.NetConn().Close()
	if _, readErr := c.session.Read(make([]byte, 1)); isRefusedHandshake(readErr) {
		return readErr
	}
	return err
}

// standardSocket is the TCP connection of a standardConnection.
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

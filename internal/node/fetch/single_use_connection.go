package fetch

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"

	"github.com/gendry-freight/reprise/internal/platform"
)

// singleUseConnection is an HTTP/1.1 connection for one request. Unlike http.Transport, which resends a request with an
// Idempotency-Key, its http.ClientConn has no retries.
type singleUseConnection struct {
	endpoint *endpoint
	stream   framingRecorder
}

// streamKey is the context key under which httpTransport finds the established connection.
type streamKey struct{}

var httpTransport = &http.Transport{
	DialContext: getStream, DialTLSContext: getStream, DisableCompression: true, MaxResponseHeaderBytes: maxReplyHeaderBytes,
}

func getStream(ctx context.Context, _, _ string) (net.Conn, error) {
	return ctx.Value(streamKey{}).(net.Conn), nil
}

// startSingleUseCall sends call on stream, or on a new connection if stream is nil.
func (e *endpoint) startSingleUseCall(call *inFlightRequest, stream net.Conn) {
	e.client.goroutines.Go(func() {
		ctx, cancel := context.WithDeadline(e.client.ctx, call.deadline)
		defer cancel()
		var err error
		if stream == nil {
			_, stream, err = e.target.dialStream(ctx, protocolHTTP1)
		}
		if err != nil {
			call.result = e.classifyConnectError(err)
		} else {
			defer stream.Close()
			call.result = (&singleUseConnection{e, framingRecorder{Conn: stream}}).exchangeRequest(ctx, call)
		}
		e.finishCall(call)
	})
}

func (c *singleUseConnection) exchangeRequest(ctx context.Context, call *inFlightRequest) platform.FetchResult {
	e := c.endpoint
	client, err := httpTransport.NewClientConn(context.WithValue(ctx, streamKey{}, &c.stream), e.target.location.Scheme, e.target.address)
	if err != nil {
		return e.classifyConnectError(c.findCause(err))
	}
	if err := ctx.Err(); err != nil {
		return e.classifyConnectError(err)
	}
	var isWriteStarted atomic.Bool
	trace := &httptrace.ClientTrace{WroteHeaderField: func(string, []string) { isWriteStarted.Store(true) }}
	request := e.target.newRequest(httptrace.WithClientTrace(ctx, trace), call)
	if !call.maySend() {
		return platform.FetchResult{Status: platform.FetchRevoked}
	}
	response, err := client.RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
		return e.classifyResponse(call, response, c.stream.hasInvalidFraming())
	}
	if client.Err() != nil {
		err = c.findCause(err)
	}
	// Only the end of ctx lets RoundTrip return while another goroutine may still write the request.
	if !isWriteStarted.Load() && ctx.Err() == nil {
		return e.classifyConnectError(err)
	}
	return e.classifyUnreadReply(&c.stream, err)
}

// findCause returns the alert with which the server has refused the handshake of a closed connection, or else err.
// net/http does not always pass that alert on, but the session repeats it.
func (c *singleUseConnection) findCause(err error) error {
	session, usesTLS := c.stream.Conn.(*tls.Conn)
	if !usesTLS {
		return err
	}
	session.NetConn().Close()
	if _, readErr := session.Read(make([]byte, 1)); isRefusedHandshake(readErr) {
		return readErr
	}
	return err
}

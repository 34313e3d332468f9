package fetch

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/socketloop"
)

// pooledConnection is one HTTP/1.1 connection of a pooledTransport, which is opened again when necessary.
type pooledConnection struct {
	endpoint *endpoint
	// task is the only one that uses the connection.
	task *socketloop.Task
	// socket is nil while the connection is closed. stream wraps socket, or the TLS session on it.
	socket *socketloop.Socket
	stream framingRecorder
	// reader reads stream through limiter.
	limiter io.LimitedReader
	reader  *bufio.Reader
	// isReused is set once socket has carried a request. None starts on it after expiryTime.
	isReused   bool
	expiryTime time.Time
	// hasInvalidSignature is set by the verification of any reply on socket. Later replies may then be out of step.
	hasInvalidSignature *atomic.Bool

	requestBuffer []byte
}

// exchangeRequest keeps the connection only after a successful reply, so that requests leave a failing server.
func (c *pooledConnection) exchangeRequest(call *inFlightRequest) (result platform.FetchResult) {
	if call.request.NeedsOwnConnection {
		c.releaseSocket()
	}
	if err := c.ensureOpen(call.deadline); err != nil {
		return c.endpoint.classifyConnectError(err)
	}
	c.requestBuffer = c.endpoint.target.appendRequest(c.requestBuffer[:0], call)
	call.hasInvalidSignature = c.hasInvalidSignature
	if !call.maySend() {
		return platform.FetchResult{Status: platform.FetchRevoked}
	}
	_, writeErr := c.stream.Write(c.requestBuffer) // The read finds the cause, or a reply that has preceded the failure.
	response, err := c.readResponse()
	if err != nil {
		result = c.endpoint.classifyUnreadReply(&c.stream, err)
	} else {
		result = c.endpoint.classifyResponse(call, response, c.stream.hasInvalidFraming())
	}
	result.IsConnectionShared, c.isReused = c.isReused, true
	if writeErr != nil || result.Status != platform.FetchReplied || !httpstatus.IsSuccess(result.HTTPStatus) ||
		response.Close || call.mayBeTruncated {
		c.releaseSocket()
	}
	return result
}

// readResponse skips interim replies.
func (c *pooledConnection) readResponse() (*http.Response, error) {
	c.stream.beginReply()
	c.limiter = io.LimitedReader{R: &c.stream, N: maxReplyHeaderBytes}
	for {
		response, err := http.ReadResponse(c.reader, nil)
		if err != nil || response.StatusCode/100 != 1 || response.StatusCode == http.StatusSwitchingProtocols {
			c.limiter.N = maxReplyHeaderBytes // This also suffices for the largest body in chunks of one byte.
			return response, err
		}
	}
}

// ensureOpen makes the connection ready for one exchange that ends by deadline. It sends no request.
func (c *pooledConnection) ensureOpen(deadline time.Time) error {
	now := time.Now()
	if !now.Before(deadline) {
		return os.ErrDeadlineExceeded
	}
	if c.socket == nil || now.After(c.expiryTime) || c.hasInvalidSignature.Load() || !c.isReusable() {
		c.closeSocket()
		var err error
		c.task.RunBlocking(func() { err = c.openSocket(deadline) })
		if err == nil {
			err = c.socket.AttachTo(c.task)
		}
		if err != nil {
			c.closeSocket()
			return err
		}
	}
	return c.socket.SetDeadline(deadline)
}

// openSocket resolves the host, connects and runs the TLS handshake, all of which would delay the loop's other tasks.
func (c *pooledConnection) openSocket(deadline time.Time) error {
	ctx, cancel := context.WithDeadline(c.endpoint.client.ctx, deadline)
	defer cancel()
	dialed, err := c.endpoint.target.dialSocket(ctx)
	if err != nil {
		return err
	}
	c.socket, c.isReused, c.hasInvalidSignature = socketloop.NewSocket(dialed), false, new(atomic.Bool)
	// The random part keeps the connections of a burst from being replaced together.
	c.expiryTime = time.Now().Add(maxConnectionAge - rand.N(maxConnectionAge/2))
	c.reader = bufio.NewReader(&c.limiter)
	c.stream.Conn, err = c.endpoint.target.startSession(ctx, c.socket, protocolHTTP1)
	return err
}

// isReusable reports whether nothing has arrived since the last reply. The end of the stream, a reset,
// a TLS alert and an unsolicited reply such as 408 all mean that a request would be lost.
func (c *pooledConnection) isReusable() bool {
	return c.reader.Buffered() == 0 && (!c.endpoint.target.usesTLS || !c.hasBufferedRecord()) && !c.socket.HasInput()
}

// hasBufferedRecord reports whether the TLS session holds data or an alert that it has read ahead. It leaves the read
// deadline in the past, which keeps the session from waiting.
func (c *pooledConnection) hasBufferedRecord() bool {
	err := c.socket.SetReadDeadline(time.Unix(1, 0))
	if err == nil {
		_, err = c.reader.Peek(1)
	}
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func (c *pooledConnection) closeSocket() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}

// releaseSocket is closeSocket after a failure. A series of them would otherwise use up the local ports.
func (c *pooledConnection) releaseSocket() {
	if c.socket != nil {
		c.socket.SkipTimeWait()
		c.closeSocket()
	}
}

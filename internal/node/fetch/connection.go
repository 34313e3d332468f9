package fetch

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/socketloop"
)

// maxReplyHeaderBytes limits the status line and the headers of a reply.
const maxReplyHeaderBytes = 16 << 10

// connection is one HTTP/1.1 connection, which is opened again when necessary. It uses fasthttp only to
// parse replies: that library's pool neither detects a closed idle connection nor reports whether a
// request was sent (journal/fetch-client.md).
type connection struct {
	target *requestTemplate
	// task is the only one that uses the connection.
	task *socketloop.Task
	// socket is nil while the connection is closed. stream is socket, or the TLS session on it.
	socket *socketloop.Socket
	stream net.Conn
	reader *bufio.Reader
	// requestCount is the number of requests written to socket.
	requestCount int
	// hasInvalidSignature is set by the verification of any reply on socket. Later replies may then be out of step.
	hasInvalidSignature *atomic.Bool
	// lacksLength is set if the end of the connection has ended the last body.
	lacksLength bool
	// hasInvalidFraming is set if the last body may contain the sizes of chunks; see peekInvalidFraming.
	hasInvalidFraming bool

	requestBuffer []byte
	response      fasthttp.Response
}

// ensureOpen makes the connection ready for one exchange that ends by deadline. It sends no request.
func (c *connection) ensureOpen(ctx context.Context, deadline time.Time) error {
	if time.Until(deadline) <= 0 {
		return os.ErrDeadlineExceeded
	}
	if c.socket == nil || c.hasInvalidSignature.Load() || !c.isReusable() {
		c.closeSocket()
		var err error
		c.task.RunBlocking(func() { err = c.openSocket(ctx, deadline) })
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
func (c *connection) openSocket(ctx context.Context, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", c.target.address)
	if err != nil {
		return err
	}
	c.socket = socketloop.NewSocket(dialed.(*net.TCPConn))
	c.stream, c.requestCount, c.hasInvalidSignature = c.socket, 0, new(atomic.Bool)
	if c.target.tlsConfig != nil {
		session := tls.Client(c.socket, c.target.tlsConfig)
		if err := session.HandshakeContext(ctx); err != nil {
			return fmt.Errorf("%w: %w", errTLSHandshake, err)
		}
		c.stream = session
	}
	c.reader = bufio.NewReaderSize(c.stream, maxReplyHeaderBytes)
	return nil
}

// isReusable reports whether nothing has arrived since the last reply. The end of the stream, a reset,
// a TLS alert and an unsolicited reply such as 408 all mean that a request would be lost.
func (c *connection) isReusable() bool {
	return c.reader.Buffered() == 0 && (c.target.tlsConfig == nil || !c.hasBufferedRecord()) && !c.socket.HasInput()
}

// hasBufferedRecord reports whether the TLS session holds data or an alert that it has read ahead. It leaves the read
// deadline in the past, which keeps the session from waiting.
func (c *connection) hasBufferedRecord() bool {
	err := c.socket.SetReadDeadline(time.Unix(1, 0))
	if err == nil {
		_, err = c.reader.Peek(1)
	}
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func (c *connection) closeSocket() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}

// releaseSocket is closeSocket after each request, which would otherwise use up the local ports.
func (c *connection) releaseSocket() {
	if c.socket != nil {
		c.socket.SkipTimeWait()
		c.closeSocket()
	}
}

// writeRequests writes the requests of calls once. If that fails, it returns the result of them all.
// It omits a call that may no longer be sent, and gives it its result. Nothing blocks between that check and the write.
func (c *connection) writeRequests(calls []*inFlightRequest) (failure platform.FetchResult, ok bool) {
	c.requestBuffer = c.requestBuffer[:0]
	for _, call := range calls {
		if call.request.MaySend == nil || call.request.MaySend() {
			c.requestBuffer = c.target.appendRequest(c.requestBuffer, call.request)
			c.requestCount++
			call.hasInvalidSignature = c.hasInvalidSignature
		} else {
			call.result = platform.FetchResult{Status: platform.FetchRevoked}
		}
	}
	writtenBytes, err := c.stream.Write(c.requestBuffer)
	if err == nil {
		return failure, true
	}
	c.closeSocket()
	failure = platform.FetchResult{Status: platform.FetchLost, Detail: "sending failed: " + describeError(err)}
	// A TLS session does not count the bytes of a record that it has written in part.
	if writtenBytes == 0 && c.target.tlsConfig == nil {
		failure.Status = platform.FetchNotSent
	}
	return failure, false
}

var errTLSHandshake = errors.New("TLS handshake failed")

// describeError classifies err without quoting it, because its text may contain the host or parts of
// the reply, and the description is stored in the transaction's record.
func describeError(err error) string {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno.Error()
	}
	if _, ok := errors.AsType[*net.DNSError](err); ok {
		return "the host name was not resolved"
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return "the server's certificate is not valid"
	}
	if _, ok := errors.AsType[*fasthttp.ErrSmallBuffer](err); ok {
		return errHeadersTooLarge.Error()
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, context.DeadlineExceeded), errors.Is(err, fasthttp.ErrTimeout):
		return "timeout"
	case errors.Is(err, errTLSHandshake):
		return errTLSHandshake.Error()
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, net.ErrClosed), errors.Is(err, context.Canceled):
		return "the connection was closed"
	}
	return "protocol error"
}

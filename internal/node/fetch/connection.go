package fetch

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"reflect"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/signing"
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

	requestBuffer []byte
	response      fasthttp.Response
}

// ensureOpen makes the connection ready for one exchange that ends by deadline. It sends no request.
func (c *connection) ensureOpen(ctx context.Context, deadline time.Time) error {
	if time.Until(deadline) <= 0 {
		return os.ErrDeadlineExceeded
	}
	if c.socket == nil || !c.isReusable() {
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
	c.stream = c.socket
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
// deadline in the past, which keeps the session from reading the socket.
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

// writeRequests writes the requests of calls once. If that fails, it returns the result of them all.
// It omits a call that may no longer be sent, and gives it its result. Nothing blocks between that check and the write.
func (c *connection) writeRequests(calls []*inFlightRequest) (failure platform.FetchResult, ok bool) {
	c.requestBuffer = c.requestBuffer[:0]
	for _, call := range calls {
		if call.request.MaySend == nil || call.request.MaySend() {
			c.requestBuffer = c.target.appendRequest(c.requestBuffer, call.request)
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

// readReply reads the reply to the oldest unanswered request. It does not verify the signature.
func (c *connection) readReply() platform.FetchResult {
	if c.socket == nil {
		return platform.FetchResult{Status: platform.FetchLost, Detail: "the connection ended at an earlier pipelined request"}
	}
	response := &c.response
	err := response.ReadLimitBody(c.reader, limits.MaxPayloadBytes)
	if err == nil {
		err = checkStatusLine(&response.Header)
	}
	if err != nil || response.ConnectionClose() || response.StatusCode() == http.StatusSwitchingProtocols {
		c.closeSocket()
	}
	if errors.Is(err, fasthttp.ErrBodyTooLarge) {
		result := platform.FetchResult{
			Status: platform.FetchReplyTooLarge, HTTPStatus: response.StatusCode(),
			Detail: fmt.Sprintf("reply body exceeds the limit of %d bytes", limits.MaxPayloadBytes),
		}
		// The status of an error decides whether the request is repeated, whatever the size of its page.
		if !httpstatus.IsSuccess(result.HTTPStatus) {
			result.Status, result.RetryAfter = platform.FetchReplied, parseRetryAfter(&response.Header)
		}
		return result
	}
	if err != nil {
		return platform.FetchResult{Status: platform.FetchLost, Detail: "no complete reply: " + describeError(err)}
	}
	result := platform.FetchResult{
		Status: platform.FetchReplied, HTTPStatus: response.StatusCode(),
		Body: bytes.Clone(response.Body()), Signature: decodeSignature(response.Header.Peek(signing.SignatureHeader)),
	}
	if !httpstatus.IsSuccess(result.HTTPStatus) {
		result.RetryAfter = parseRetryAfter(&response.Header)
	}
	return c.target.secrets.filterReply(result)
}

var statusCodeField, _ = reflect.TypeFor[fasthttp.ResponseHeader]().FieldByName("statusCode")

// checkStatusLine refuses what fasthttp misreads. It reads every version but 1.1 as 1.0, so chunk headers would become
// part of the body. All its methods report the status 000 as 200, so only the parsed field shows it.
func checkStatusLine(header *fasthttp.ResponseHeader) error {
	if !header.IsHTTP11() && string(header.Protocol()) != "HTTP/1.0" {
		return errors.New("the version is neither HTTP/1.1 nor HTTP/1.0")
	}
	if reflect.ValueOf(header).Elem().FieldByIndex(statusCodeField.Index).Int() == 0 {
		return errors.New("the status is 000")
	}
	return nil
}

// decodeSignature returns nil unless header is a signature in standard base64.
func decodeSignature(header []byte) []byte {
	signature, err := base64.StdEncoding.AppendDecode(nil, header)
	if err != nil || len(signature) != ed25519.SignatureSize {
		return nil
	}
	return signature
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
		return fmt.Sprintf("reply headers exceed the limit of %d bytes", maxReplyHeaderBytes)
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

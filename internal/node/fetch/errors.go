package fetch

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
)

var errTLSHandshake = errors.New("TLS handshake failed")

// publicError has a text that may be recorded.
type publicError string

func (e publicError) Error() string { return string(e) }

// handshakeAlerts are handshake_failure, and the alerts that refuse a client certificate (RFC 8446, section 6.2). With TLS 1.3
// they arrive after the client's handshake has ended, but the server has accepted no application data.
var handshakeAlerts = []tls.AlertError{40, 42, 43, 44, 45, 46, 48, 49, 51, 116}

// findRemoteAlert returns the text of the TLS alert that the server has sent, or "".
func findRemoteAlert(err error) string {
	if operation, ok := errors.AsType[*net.OpError](err); ok && operation.Op == "remote error" {
		return operation.Err.Error()
	}
	return ""
}

func isRefusedHandshake(err error) bool {
	return slices.ContainsFunc(handshakeAlerts, func(alert tls.AlertError) bool { return alert.Error() == findRemoteAlert(err) })
}

// describeError classifies err without quoting it, because its text may contain the host or parts of
// the reply, and the description is stored in the transaction's record.
func describeError(err error) string {
	if public, ok := errors.AsType[publicError](err); ok {
		return public.Error()
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno.Error()
	}
	if _, ok := errors.AsType[*net.DNSError](err); ok {
		return "the host name was not resolved"
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return "the server's certificate is not valid"
	}
	switch alert := findRemoteAlert(err); {
	case alert != "":
		return fmt.Sprintf("the server has sent the TLS alert %q", strings.TrimPrefix(alert, "tls: "))
	case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, context.DeadlineExceeded):
		return "timeout"
	case errors.Is(err, errTLSHandshake):
		return errTLSHandshake.Error()
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, net.ErrClosed), errors.Is(err, context.Canceled):
		return "the connection was closed"
	}
	return "protocol error"
}

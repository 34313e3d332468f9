package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"sync"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

// tlsDialTimeout covers connecting and the handshake.
const tlsDialTimeout = 2 * dialTimeout

// Credentials are what a caller presents to nodes. The zero value is for a cluster without credentials.
type Credentials struct {
	TLS *tls.Config
	// GetToken, unless nil, is called for each request. It requires TLS.
	GetToken func() string
}

// newTLSDialer reports a failed handshake as a failed dial, which proves that no request was sent.
//
// A client also accepts a proxy that terminates TLS, if its certificate is valid for the host of the address.
func newTLSDialer(base *tls.Config, protocol string) func(context.Context, string, string) (net.Conn, error) {
	dialer := &tls.Dialer{NetDialer: &net.Dialer{Timeout: tlsDialTimeout}, Config: base.Clone()}
	dialer.Config.NextProtos = []string{protocol}
	proxyDialer := &tls.Dialer{NetDialer: dialer.NetDialer, Config: dialer.Config.Clone()}
	proxyDialer.Config.ServerName, proxyDialer.Config.MinVersion = "", tls.VersionTLS12
	var proxyAddresses sync.Map
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		var connection net.Conn
		var err error
		if _, isProxy := proxyAddresses.Load(address); isProxy {
			connection, err = proxyDialer.DialContext(ctx, network, address)
			if isHandshakeFailure(err) {
				proxyAddresses.Delete(address)
			}
		} else {
			connection, err = dialer.DialContext(ctx, network, address)
			if isHandshakeFailure(err) && !base.InsecureSkipVerify && !errors.Is(err, context.DeadlineExceeded) {
				proxyConnection, proxyErr := proxyDialer.DialContext(ctx, network, address)
				if proxyErr == nil {
					proxyAddresses.Store(address, true)
				}
				if _, hasOtherName := errors.AsType[x509.HostnameError](err); hasOtherName || proxyErr == nil || !IsTLSMismatch(err) {
					connection, err = proxyConnection, proxyErr
				}
			}
		}
		if isHandshakeFailure(err) {
			return nil, &net.OpError{Op: "dial", Net: network, Err: &handshakeError{address: address, cause: err}}
		}
		return connection, err
	}
}

func isHandshakeFailure(err error) bool {
	networkErr, isNetwork := errors.AsType[*net.OpError](err)
	return err != nil && (!isNetwork || networkErr.Op != "dial")
}

type handshakeError struct {
	address string
	cause   error
}

func (e *handshakeError) Error() string {
	if _, isPlain := errors.AsType[tls.RecordHeaderError](e.cause); isPlain {
		return e.address + " does not serve TLS, but a CA certificate is set"
	}
	return "TLS handshake with " + e.address + ": " + e.cause.Error()
}

func (e *handshakeError) Unwrap() error { return e.cause }

// IsTLSMismatch reports whether err shows that the node serves no TLS, or that its certificate is not valid for the caller.
func IsTLSMismatch(err error) bool {
	_, isPlain := errors.AsType[tls.RecordHeaderError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isPlain || isUntrusted
}

// checkPlainResponse recognizes the answer of net/http to an unencrypted request on a TLS port.
func checkPlainResponse(response *http.Response) error {
	if response.StatusCode == http.StatusBadRequest && response.Proto == "HTTP/1.0" {
		return reprisev1.NewError(Unauthenticated, "the node serves TLS, which requires the cluster's CA certificate and a token")
	}
	return nil
}

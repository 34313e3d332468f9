package fetch

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strconv"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
)

// The names of the HTTP versions in a TLS handshake.
const (
	protocolHTTP1 = "http/1.1"
	protocolHTTP2 = "h2"
)

// requestTemplate is what all requests to one endpoint have in common. It is immutable.
type requestTemplate struct {
	location *url.URL
	address  string
	headers  http.Header
	// tlsConfig is nil for http.
	tlsConfig *tls.Config
	// requestPrefix holds the request line and the constant headers.
	requestPrefix []byte
	secrets       secrets
}

func newRequestTemplate(settings resolvedSettings) (*requestTemplate, error) {
	location, err := url.Parse(settings.URL)
	if err != nil {
		return nil, err
	}
	t := &requestTemplate{location: location, address: getAddress(location)}
	t.secrets = newSecrets(settings.headers, location)
	if location.Scheme == "https" {
		t.tlsConfig = &tls.Config{ServerName: location.Hostname()}
		if settings.authorities != nil {
			t.tlsConfig.RootCAs = x509.NewCertPool()
			t.tlsConfig.RootCAs.AppendCertsFromPEM(settings.authorities)
		}
		t.tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	}

	t.headers = http.Header{"Content-Type": {"application/json"}, "User-Agent": {"reprise"}, "Accept-Encoding": {"identity"}}
	for _, headers := range []map[string]string{settings.PublicHeaders, settings.headers} {
		for name, value := range headers {
			t.headers.Set(name, value)
		}
	}
	prefix := bytes.NewBuffer(fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: %s\r\n", location.RequestURI(), location.Host))
	err = t.headers.Write(prefix)
	t.requestPrefix = prefix.Bytes()
	return t, err
}

func getAddress(location *url.URL) string {
	defaultPort := "80"
	if location.Scheme == "https" {
		defaultPort = "443"
	}
	return net.JoinHostPort(location.Hostname(), cmp.Or(location.Port(), defaultPort))
}

// appendRequest appends the HTTP/1.1 encoding of request, whose idempotency key must be valid.
func (t *requestTemplate) appendRequest(buffer []byte, request platform.FetchRequest) []byte {
	buffer = append(buffer, t.requestPrefix...)
	buffer = append(append(buffer, signing.IdempotencyKeyHeader+": "...), request.IdempotencyKey...)
	buffer = strconv.AppendInt(append(buffer, "\r\nContent-Length: "...), int64(len(request.Body)), 10)
	return append(append(buffer, "\r\n\r\n"...), request.Body...)
}

// newRequest is appendRequest for net/http. The result has no GetBody, so it cannot be sent twice.
func (t *requestTemplate) newRequest(ctx context.Context, request platform.FetchRequest) *http.Request {
	converted := http.Request{Method: http.MethodPost, URL: t.location, Header: maps.Clone(t.headers)}
	converted.Header[signing.IdempotencyKeyHeader] = []string{request.IdempotencyKey}
	if len(request.Body) > 0 {
		converted.Body, converted.ContentLength = io.NopCloser(bytes.NewReader(request.Body)), int64(len(request.Body))
	}
	return converted.WithContext(ctx)
}

func (t *requestTemplate) dialSocket(ctx context.Context) (*net.TCPConn, error) {
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", t.address)
	if err != nil {
		return nil, err
	}
	return dialed.(*net.TCPConn), nil
}

// startSession returns socket for http. For https it returns a *tls.Conn that has negotiated one of protocols, or none.
func (t *requestTemplate) startSession(ctx context.Context, socket net.Conn, protocols ...string) (net.Conn, error) {
	if t.tlsConfig == nil {
		return socket, nil
	}
	config := t.tlsConfig.Clone()
	config.NextProtos = protocols
	session := tls.Client(socket, config)
	if err := session.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", errTLSHandshake, err)
	}
	return session, nil
}

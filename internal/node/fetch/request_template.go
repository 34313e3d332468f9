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
	"net/textproto"
	"net/url"
	"strconv"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/topology"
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
	// requestPrefix holds the request line and the headers of a plain request, and plainFields the same for HTTP/2.
	requestPrefix []byte
	plainFields   [][2]string
	// secretHeaders is indexed by canonical name.
	secretHeaders map[string]string
	secrets       secrets

	usesTLS bool
	// tlsConfig has no ServerName, because it also serves token requests.
	tlsConfig *tls.Config
	// proxyAddress is empty without a proxy.
	proxyAddress string
	proxyHeaders http.Header
}

func newRequestTemplate(settings resolvedSettings) (*requestTemplate, error) {
	location, locationErr := url.Parse(settings.URL)
	proxy, proxyErr := url.Parse(settings.ProxyURL)
	tlsConfig, tlsErr := newTLSConfig(settings.secrets)
	if err := cmp.Or(locationErr, proxyErr, tlsErr); err != nil {
		return nil, err
	}
	t := &requestTemplate{
		location: location, address: getAddress(location), usesTLS: location.Scheme == "https", tlsConfig: tlsConfig,
		headers:       http.Header{"Content-Type": {"application/json"}, "User-Agent": {"reprise"}, "Accept-Encoding": {"identity"}},
		secretHeaders: settings.secrets.Headers,
		secrets:       newSecrets(settings.secrets.Headers, location).withCredentials(settings.secrets.ClientSecret),
	}
	for _, headers := range []map[string]string{settings.PublicHeaders, t.secretHeaders} {
		for name, value := range headers {
			t.headers.Set(name, value)
		}
	}
	if settings.ProxyURL != "" {
		t.proxyAddress = getAddress(proxy)
		t.proxyHeaders = http.Header{"User-Agent": t.headers["User-Agent"], proxyAuthorizationHeader: t.headers[proxyAuthorizationHeader]}
		t.headers.Del(proxyAuthorizationHeader)
	}
	t.requestPrefix = appendHead(nil, httprequest.DefaultMethod, location, t.headers)
	t.plainFields = listHTTP2Fields(httprequest.DefaultMethod, location, t.headers)
	return t, nil
}

func newTLSConfig(secrets topology.Secrets) (*tls.Config, error) {
	const serverCount = 2 // The service and its token service.
	config := &tls.Config{ClientSessionCache: tls.NewLRUClientSessionCache(serverCount)}
	if secrets.Authorities != nil {
		config.RootCAs = x509.NewCertPool()
		config.RootCAs.AppendCertsFromPEM(secrets.Authorities)
	}
	if secrets.Certificate == nil {
		return config, nil
	}
	certificate, err := secrets.ParseCertificate()
	// With the field Certificates, it would be withheld from a server that lists another authority than its issuer.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	return config, err
}

func getAddress(location *url.URL) string {
	defaultPort := "80"
	if location.Scheme == "https" {
		defaultPort = "443"
	}
	return net.JoinHostPort(location.Hostname(), cmp.Or(location.Port(), defaultPort))
}

// checkRequest returns an error if chosen is invalid, or would replace a secret. The error may be recorded.
func (t *requestTemplate) checkRequest(chosen *httprequest.Request) error {
	if chosen.Method == "" {
		return nil
	}
	for name := range chosen.Headers.All() {
		if t.secretHeaders[http.CanonicalHeaderKey(name)] != "" {
			return fmt.Errorf("the request sets the header %s, which is a secret of the endpoint", name)
		}
	}
	_, query, _ := strings.Cut(chosen.Path, "?")
	parameters, err := url.ParseQuery(query)
	for name := range t.location.Query() {
		if parameters.Has(name) {
			return fmt.Errorf("the request sets the query parameter %q, which the endpoint's url has", name)
		}
	}
	return cmp.Or(chosen.Validate(), err)
}

// getLocation appends the path and the query of a valid request to the endpoint's.
func (t *requestTemplate) getLocation(chosen *httprequest.Request) *url.URL {
	if chosen.Path == "" {
		return t.location
	}
	location := *t.location
	path, query, _ := strings.Cut(chosen.Path, "?")
	if path != "" {
		location.RawPath = strings.TrimSuffix(location.EscapedPath(), "/") + path
		location.Path, _ = url.PathUnescape(location.RawPath) // Validate has decoded path.
	}
	location.RawQuery = strings.Trim(location.RawQuery+"&"+query, "&")
	return &location
}

// newHeaders returns the headers of call, except for its idempotency key and its length.
func (t *requestTemplate) newHeaders(call *inFlightRequest) http.Header {
	headers := maps.Clone(t.headers)
	if len(call.chosen.Body) == 0 {
		delete(headers, "Content-Type")
	}
	for name, value := range call.chosen.Headers.All() {
		headers.Set(name, textproto.TrimString(value)) // HTTP/2 forbids white space around a value.
	}
	if call.token != nil {
		headers.Set("Authorization", call.token.header)
	}
	return headers
}

func appendHead(buffer []byte, method string, location *url.URL, headers http.Header) []byte {
	head := bytes.NewBuffer(fmt.Appendf(buffer, "%s %s HTTP/1.1\r\nHost: %s\r\n", method, location.RequestURI(), location.Host))
	_ = headers.Write(head) // A bytes.Buffer cannot fail.
	return head.Bytes()
}

// appendRequest appends the HTTP/1.1 encoding of call, whose idempotency key must be valid.
func (t *requestTemplate) appendRequest(buffer []byte, call *inFlightRequest) []byte {
	chosen := &call.chosen
	if chosen.Method == "" && call.token == nil {
		buffer = append(buffer, t.requestPrefix...)
	} else {
		buffer = appendHead(buffer, chosen.GetMethod(), t.getLocation(chosen), t.newHeaders(call))
	}
	buffer = append(append(buffer, signing.IdempotencyKeyHeader+": "...), call.request.IdempotencyKey...)
	if chosen.Method != http.MethodGet {
		buffer = strconv.AppendInt(append(buffer, "\r\nContent-Length: "...), int64(len(chosen.Body)), 10)
	}
	return append(append(buffer, "\r\n\r\n"...), chosen.Body...)
}

// newRequest is appendRequest for net/http. The result has no GetBody, so it cannot be sent twice.
func (t *requestTemplate) newRequest(ctx context.Context, call *inFlightRequest) *http.Request {
	converted := http.Request{Method: call.chosen.GetMethod(), URL: t.getLocation(&call.chosen), Header: t.newHeaders(call)}
	converted.Header[signing.IdempotencyKeyHeader] = []string{call.request.IdempotencyKey}
	if body := call.chosen.Body; len(body) > 0 {
		converted.Body, converted.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	}
	return converted.WithContext(ctx)
}

func (t *requestTemplate) dialSocket(ctx context.Context) (*net.TCPConn, error) {
	return t.dialAddress(ctx, t.address)
}

// startSession returns socket for http. For https it returns a *tls.Conn that has negotiated one of protocols, or none.
func (t *requestTemplate) startSession(ctx context.Context, socket net.Conn, protocols ...string) (net.Conn, error) {
	if !t.usesTLS {
		return socket, nil
	}
	config := t.tlsConfig.Clone()
	config.ServerName, config.NextProtos = t.location.Hostname(), protocols
	session := tls.Client(socket, config)
	if err := session.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", errTLSHandshake, err)
	}
	return session, nil
}

package fetch

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
)

// requestTemplate is what all requests to one endpoint have in common. It is immutable.
type requestTemplate struct {
	address string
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
	t := &requestTemplate{address: getAddress(location)}
	t.secrets = newSecrets(settings.Endpoint, settings.headers, location)
	if location.Scheme == "https" {
		t.tlsConfig = &tls.Config{ServerName: location.Hostname(), NextProtos: []string{"http/1.1"}}
		if settings.authorities != nil {
			t.tlsConfig.RootCAs = x509.NewCertPool()
			t.tlsConfig.RootCAs.AppendCertsFromPEM(settings.authorities)
		}
		t.tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	}

	headers := http.Header{"Content-Type": {"application/json"}, "User-Agent": {"reprise"}, "Accept-Encoding": {"identity"}}
	for name, value := range settings.headers {
		headers.Set(name, value)
	}
	prefix := bytes.NewBuffer(fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: %s\r\n", location.RequestURI(), location.Host))
	err = headers.Write(prefix)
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

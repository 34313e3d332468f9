package feed

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// failingListener fails every other accept.
type failingListener struct {
	net.Listener
	hasFailed bool
}

func (l *failingListener) Accept() (net.Conn, error) {
	l.hasFailed = !l.hasFailed
	if l.hasFailed {
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestBothHTTPVersionsGetSignedQuotesAfterAFailedAccept(t *testing.T) {
	const latency, body = 50 * time.Millisecond, `{"contract":"c"}`
	server, err := NewServer(make([]byte, SeedBytes), Behavior{Latency: trace.NewTime(latency)})
	testkit.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	serve, err := server.EnableHTTPS(&failingListener{Listener: listener})
	testkit.RequireNoError(t, err)
	results := make(chan error, 1)
	go func() { results <- serve(t.Context()) }()
	t.Cleanup(func() { testkit.RequireNoError(t, <-results) })
	service, roots := server.https.Load(), x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(service.Certificate))
	for _, version := range []int{1, 2} {
		request, err := http.NewRequest(http.MethodPost, service.QuoteURL, strings.NewReader(body))
		testkit.RequireNoError(t, err)
		request.Header.Set(signing.IdempotencyKeyHeader, "key")
		startTime := time.Now()
		response, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: version == 2}).RoundTrip(request)
		testkit.RequireNoError(t, err)
		reply, _ := io.ReadAll(response.Body)
		response.Body.Close()
		signature, _ := base64.StdEncoding.DecodeString(response.Header.Get(signing.SignatureHeader))
		isValid := ed25519.Verify(server.privateKey.publicKey, signing.AppendSignedMessage(nil, "key", []byte(body), reply), signature)
		if elapsed := time.Since(startTime); response.ProtoMajor != version || !isValid || elapsed < latency {
			t.Errorf("%s: the reply %s has arrived after %v, and isValid = %v; expected HTTP/%d and %v", response.Proto, reply, elapsed, isValid, version, latency)
		}
	}
}

package fetch

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// protocolCase is one way in which a request reaches a TLS server.
type protocolCase struct{ isHTTP2, isReadOnly bool }

func forEachProtocol(t *testing.T, test func(t *testing.T, protocol protocolCase)) {
	for name, protocol := range map[string]protocolCase{
		"HTTP1": {}, "HTTP2": {isHTTP2: true}, "pooled": {isReadOnly: true}, "multiplexed": {isHTTP2: true, isReadOnly: true},
	} {
		t.Run(name, func(t *testing.T) { test(t, protocol) })
	}
}

// startServer starts server with TLS, and returns a client of it.
func (p protocolCase) startServer(t *testing.T, server *httptest.Server) *Client {
	return p.startServerWith(t, server, topology.Endpoint{})
}

// startServerWith completes settings, whose URL is a path.
func (p protocolCase) startServerWith(t *testing.T, server *httptest.Server, settings topology.Endpoint) *Client {
	server.EnableHTTP2, server.Config.ErrorLog = p.isHTTP2, log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	settings.URL, settings.CAFile = server.URL+settings.URL, writeSecretFile(t, encodeCertificate(server))
	settings.PublicKeys, settings.ReadOnly, settings.HTTP2 = publicKeys, &p.isReadOnly, p.isReadOnly && p.isHTTP2
	return newClient(t, Config{}, settings)
}

// replyWithAddress answers with the signed address of the client.
func replyWithAddress(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	key := request.Header.Get(signing.IdempotencyKeyHeader)
	writer.Header().Set(signing.SignatureHeader, signReply(key, body, []byte(request.RemoteAddr)))
	fmt.Fprint(writer, request.RemoteAddr)
}

func startRequest(client *Client, request platform.FetchRequest) <-chan platform.FetchResult {
	results := make(chan platform.FetchResult, 1)
	request.Endpoint = endpointName
	client.Fetch(request, func(result platform.FetchResult) { results <- result })
	return results
}

func TestRequestIsNotResentIfTheServerClosesAfterProcessing(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, protocol protocolCase) {
		for _, body := range []string{requestBody, "", "GET \n\n", "DELETE \n\n", "DELETE \n\n1", "PUT \n\n", "PUT \n\n1", "PATCH \n\n", "PATCH \n\n1"} {
			var paymentCount atomic.Int32
			server := httptest.NewUnstartedServer(nil)
			server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Header.Get(signing.IdempotencyKeyHeader) == "payment" {
					paymentCount.Add(1)
					server.CloseClientConnections()
				}
				replyWithAddress(writer, request)
			})
			client := protocol.startServer(t, server)
			expectStatus(t, startFetch(client, "first"), platform.FetchReplied)
			expectStatus(t, startRequest(client, platform.FetchRequest{IdempotencyKey: "payment", Body: []byte(body)}), platform.FetchLost)
			expectStatus(t, startFetch(client, "last"), platform.FetchReplied)
			if count := paymentCount.Load(); count != 1 {
				t.Errorf("the payment with the body %q has arrived %d times", body, count)
			}
		}
	})
}

func TestRequestsLeaveAConnectionThatAnswersWithAnError(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, protocol protocolCase) {
		var failingAddress atomic.Value
		client := protocol.startServer(t, httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if failingAddress.CompareAndSwap(nil, request.RemoteAddr) || failingAddress.Load() == request.RemoteAddr {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
			replyWithAddress(writer, request)
		})))
		for _, expected := range []int{http.StatusServiceUnavailable, http.StatusOK} {
			if status := expectStatus(t, startFetch(client, "key"), platform.FetchReplied).HTTPStatus; status != expected {
				t.Fatalf("the status is %d, expected %d", status, expected)
			}
		}
	})
}

func TestRefusedClientCertificateLeavesTheRequestUnsent(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, protocol protocolCase) {
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			server := httptest.NewUnstartedServer(http.HandlerFunc(replyWithAddress))
			server.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert, MaxVersion: version}
			client := protocol.startServer(t, server)
			for index := range 10 {
				request := platform.FetchRequest{IdempotencyKey: "key", Body: make([]byte, index%2*60_000)}
				if result := expectStatus(t, startRequest(client, request), platform.FetchNotSent); !strings.Contains(result.Detail, "TLS alert") {
					t.Fatalf("with %s the detail is %q, expected the alert", tls.VersionName(version), result.Detail)
				}
			}
		}
	})
}

func TestRevokedRequestIsNotSent(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, protocol protocolCase) {
		var requestCount atomic.Int32
		client := protocol.startServer(t, httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			replyWithAddress(writer, request)
		})))
		revoked := platform.FetchRequest{IdempotencyKey: "revoked", MaySend: func() bool { return false }}
		expectStatus(t, startRequest(client, revoked), platform.FetchRevoked)
		expectStatus(t, startFetch(client, "next"), platform.FetchReplied)
		if count := requestCount.Load(); count != 1 {
			t.Errorf("the server has received %d requests, expected 1", count)
		}
	})
}

func TestBurstSharesOneHTTP2ConnectionUntilItsMaximumAge(t *testing.T) {
	client := protocolCase{isHTTP2: true}.startServer(t, httptest.NewUnstartedServer(http.HandlerFunc(replyWithAddress)))
	var burst []<-chan platform.FetchResult
	for index := range 50 {
		burst = append(burst, startFetch(client, fmt.Sprint(index)))
	}
	addresses := map[string]bool{}
	for _, results := range burst {
		addresses[string(expectStatus(t, results, platform.FetchReplied).Body)] = true
	}
	if len(addresses) != 1 {
		t.Fatalf("the requests came from %v, expected one address", addresses)
	}
	multiplexed := client.getEndpoints()[endpointName].transport.(*multiplexedTransport)
	multiplexed.mutex.Lock()
	for _, connection := range multiplexed.connections {
		connection.openTime = time.Now().Add(-maxConnectionAge)
	}
	multiplexed.mutex.Unlock()
	multiplexed.closeUnusedConnections()
	if result := expectStatus(t, startFetch(client, "key"), platform.FetchReplied); addresses[string(result.Body)] {
		t.Error("the connection was reused after maxConnectionAge")
	}
}

func TestOnlyAStreamThatTheServerRefusesIsUnsent(t *testing.T) {
	const headersFrame, resetFrame, settingsFrame, goAwayFrame = 1, 3, 4, 7
	const prefaceBytes, internalErrorCode, refusedStreamCode = 24, 2, 7
	encodeFrame := func(kind, streamID byte, words ...uint32) []byte {
		frame, _ := binary.Append([]byte{0, 0, byte(4 * len(words)), kind, 0, 0, 0, 0, streamID}, binary.BigEndian, words)
		return frame
	}
	status200 := []byte{0, 0, 1, headersFrame, 4, 0, 0, 0, 1, 0x88}
	refusal, goAway := encodeFrame(resetFrame, 1, refusedStreamCode), encodeFrame(goAwayFrame, 0, 0, 0)
	once, readOnly := topology.Endpoint{}, topology.Endpoint{ReadOnly: new(true)}
	for name, test := range map[string]struct {
		frame    []byte
		endpoint topology.Endpoint
		expected platform.FetchStatus
	}{
		"refused stream":                     {refusal, once, platform.FetchNotSent},
		"GOAWAY before a read-only stream":   {goAway, readOnly, platform.FetchNotSent},
		"GOAWAY before an idempotent stream": {goAway, topology.Endpoint{Idempotent: true}, platform.FetchLost},
		"GOAWAY before another stream":       {goAway, once, platform.FetchLost},
		"refusal after the status":           {slices.Concat(status200, refusal), once, platform.FetchLost},
		"GOAWAY after the status":            {slices.Concat(status200, goAway), readOnly, platform.FetchLost},
		"failed stream":                      {encodeFrame(resetFrame, 1, internalErrorCode), once, platform.FetchLost},
		"GOAWAY after the stream":            {encodeFrame(goAwayFrame, 0, 1, 0), readOnly, platform.FetchLost},
	} {
		t.Run(name, func(t *testing.T) {
			serveConnection := func(_ *http.Server, session *tls.Conn, _ http.Handler) {
				_, _ = session.Write(encodeFrame(settingsFrame, 0))
				_, err := io.CopyN(io.Discard, session, prefaceBytes)
				for header := make([]byte, 9); err == nil && header[3] != headersFrame; {
					_, _ = io.CopyN(io.Discard, session, int64(binary.BigEndian.Uint16(header[1:])))
					_, err = io.ReadFull(session, header)
				}
				_, _ = session.Write(test.frame)
				_ = session.CloseWrite()
				_, _ = io.Copy(io.Discard, session)
			}
			server := httptest.NewUnstartedServer(nil)
			server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){protocolHTTP2: serveConnection}
			protocol := protocolCase{isHTTP2: true, isReadOnly: test.endpoint.IsReadOnly()}
			expectStatus(t, startFetch(protocol.startServerWith(t, server, test.endpoint), "key"), test.expected)
		})
	}
}

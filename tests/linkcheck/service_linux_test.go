package linkcheck

import (
	"crypto/tls"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
	"github.com/gendry-freight/reprise/tests/linkcheck/schema"
)

const (
	// The service listens at these addresses in each node's namespace.
	http1Address, http2Address = "127.0.0.1:1001", "127.0.0.1:1002"
	maxRequestsPerSecond       = 20
)

// arrival is one request. Its Number is zero if the service has refused it.
type arrival struct {
	schema.Receipt
	Endpoint, Method, Key string
	Time                  time.Time
}

// mockService is a REST service with OAuth2 that throttles some requests, and loses some replies.
type mockService struct {
	endpoints                      map[string]topology.Endpoint
	arrivals                       record[arrival]
	isThrottling, delaysTokens     atomic.Bool
	tokenGeneration, lastReceiptID atomic.Int64
}

func startService(c *check, directory string) *mockService {
	s := &mockService{endpoints: map[string]topology.Endpoint{}}
	routes := http.NewServeMux()
	routes.HandleFunc("/{endpoint}/{id}", s.servePayment)
	routes.HandleFunc("POST /token", func(writer http.ResponseWriter, _ *http.Request) {
		if s.delaysTokens.Load() {
			time.Sleep(1500 * time.Millisecond)
		}
		writer.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(writer, `{"access_token":%q,"token_type":"Bearer","expires_in":5}`, s.getToken())
	})
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	http2Config := &tls.Config{Certificates: certified.TLS.Certificates, NextProtos: []string{"h2"}}
	// A slow handshake separates the claim of a request from its write, so that a change of leader falls between them.
	http1Config := &tls.Config{Certificates: certified.TLS.Certificates, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(drawDuration(700 * time.Millisecond))
		return nil, nil
	}}
	server := &http.Server{Handler: routes, ErrorLog: log.New(io.Discard, "", 0)}
	c.Cleanup(func() { server.Close() })
	for _, node := range listNodes() {
		go server.Serve(tls.NewListener(c.network.openListener(node, http1Address), http1Config))
		go server.Serve(tls.NewListener(c.network.openListener(node, http2Address), http2Config))
	}
	caFile, secretFile := filepath.Join(directory, "ca.pem"), filepath.Join(directory, "secret")
	testkit.RequireNoError(c.T, errors.Join(
		os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certified.Certificate().Raw}), 0o600),
		os.WriteFile(secretFile, []byte("mock-client-secret"), 0o600)))
	for name, address := range map[string]string{schema.HTTP1: http1Address, schema.Idempotent: http1Address, schema.HTTP2: http2Address, schema.Limited: http2Address} {
		endpoint := topology.Endpoint{
			URL: "https://" + address + "/" + name, CAFile: caFile, Idempotent: name == schema.Idempotent, Timeout: topology.Duration(2 * time.Second),
			OAuth2: &topology.OAuth2{TokenURL: "https://" + http2Address + "/token", ClientID: "linkcheck", ClientSecretFile: secretFile},
		}
		if name == schema.Limited {
			endpoint.MaxRequestsPerSecond = maxRequestsPerSecond
		}
		s.endpoints[name] = endpoint
	}
	return s
}

func (s *mockService) getToken() string { return fmt.Sprint("mock-token-", s.tokenGeneration.Load()) }

func (s *mockService) servePayment(writer http.ResponseWriter, request *http.Request) {
	received := arrival{schema.Receipt{TransactionID: request.PathValue("id")}, request.PathValue("endpoint"), request.Method, request.Header.Get("Idempotency-Key"), time.Now()}
	switch {
	case request.Header.Get("Authorization") != "Bearer "+s.getToken():
		writer.WriteHeader(http.StatusUnauthorized)
	case s.isThrottling.Load() || rand.IntN(10) == 0:
		writer.WriteHeader(http.StatusTooManyRequests)
	default:
		received.Number = s.lastReceiptID.Add(1)
	}
	s.arrivals.addItem(received)
	if received.Number == 0 {
		return
	}
	time.Sleep(drawDuration(200 * time.Millisecond))
	switch rand.IntN(20) {
	case 0:
		panic(http.ErrAbortHandler)
	case 1:
		writer.WriteHeader(http.StatusBadGateway)
	default:
		writer.Header().Set("ETag", received.TransactionID)
		_ = json.NewEncoder(writer).Encode(received.Receipt) // The node may have crashed.
	}
}

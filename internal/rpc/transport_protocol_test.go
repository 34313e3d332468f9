package rpc

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestOnlyQueriesUseHTTP2WithTLS(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	transport := NewTransport(Credentials{TLS: server.Client().Transport.(*http.Transport).TLSClientConfig})
	defer transport.CloseIdleConnections()
	for procedure, expectedVersion := range map[string]int{
		reprisev1connect.RepriseServiceWaitProcedure:   2,
		reprisev1connect.RepriseServiceReadProcedure:   2,
		reprisev1connect.RepriseServiceLookupProcedure: 2,
		reprisev1connect.RepriseServiceSubmitProcedure: 1,
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+procedure, nil)
		testkit.RequireNoError(t, err)
		response, err := httpClient{transport: transport}.Do(request)
		testkit.RequireNoError(t, err)
		response.Body.Close()
		if response.ProtoMajor != expectedVersion {
			t.Errorf("%s used %s, expected major version %d", procedure, response.Proto, expectedVersion)
		}
	}
}

// The total number of dials depends on scheduling: net/http dials again whenever a connection has no free stream.
func TestConcurrentWaitsShareTheirFirstConnections(t *testing.T) {
	const waitCount = 300
	var initialDialCount, usedConnectionCount atomic.Int64
	var hasConnection atomic.Bool
	var remoteAddresses sync.Map
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if _, isKnown := remoteAddresses.LoadOrStore(request.RemoteAddr, true); !isKnown {
			usedConnectionCount.Add(1)
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	transport := NewTransport(Credentials{TLS: server.Client().Transport.(*http.Transport).TLSClientConfig})
	defer transport.CloseIdleConnections()
	dial := transport.http2.DialTLSContext
	transport.http2.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if !hasConnection.Load() {
			initialDialCount.Add(1)
		}
		defer hasConnection.Store(true)
		time.Sleep(200 * time.Millisecond)
		return dial(ctx, network, address)
	}
	var waits errgroup.Group
	for range waitCount {
		waits.Go(func() error {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+reprisev1connect.RepriseServiceWaitProcedure, nil)
			response, err := httpClient{transport: transport}.Do(request)
			if err != nil {
				return err
			}
			return response.Body.Close()
		})
	}
	testkit.RequireNoError(t, waits.Wait())
	if count := initialDialCount.Load(); count > waitCount/10 {
		t.Errorf("%d waits have started %d dials before the first connection", waitCount, count)
	}
	if count := usedConnectionCount.Load(); count > waitCount/10 {
		t.Errorf("%d waits have used %d connections", waitCount, count)
	}
}

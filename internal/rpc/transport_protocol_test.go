package rpc

import (
	"net/http"
	"net/http/httptest"
	"testing"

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

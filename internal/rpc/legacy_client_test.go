package rpc_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
)

func TestOnlyGoClientWithoutCancellationRetryHeaderIsLegacy(t *testing.T) {
	headers := make(chan http.Header, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		headers <- request.Header.Clone()
		response.WriteHeader(http.StatusNotFound)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.Protocols.SetHTTP1(true)
	server.Start()
	defer server.Close()
	node := rpc.NewTransport(rpc.Credentials{}).NewNode(server.Listener.Addr().String(), "cluster", 0)
	if _, err := node.Cancel(t.Context(), &reprisev1.CancelRequest{Id: "contract"}); len(headers) == 0 {
		t.Fatalf("the server has received no request: %v", err)
	}
	header := <-headers
	if rpc.IsLegacyGoClient(header) || rpc.IsLegacyGoClient(http.Header{rpc.NoForwardHeader: {"1"}}) {
		t.Error("IsLegacyGoClient is true for the present client or for NoForwardHeader alone")
	}
	header.Del(rpc.CancellationRetryHeader)
	if !rpc.IsLegacyGoClient(header) {
		t.Errorf("IsLegacyGoClient is false for header %v", header)
	}
}

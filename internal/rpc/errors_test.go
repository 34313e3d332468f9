package rpc

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
)

// cancellingClient calls cancel when the caller starts to wait for the body of a response.
type cancellingClient struct {
	connect.HTTPClient
	io.ReadCloser
	cancel func()
}

func (c *cancellingClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.HTTPClient.Do(request)
	if err == nil {
		c.ReadCloser, response.Body = response.Body, c
	}
	return response, err
}

func (c *cancellingClient) Read(buffer []byte) (int, error) {
	c.cancel()
	return c.ReadCloser.Read(buffer)
}

func TestCauseOfCancellationIsNotTakenForARefusal(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		response.Header().Set("Content-Type", "application/proto")
		_ = http.NewResponseController(response).Flush()
		<-request.Context().Done()
	}))
	defer server.Close()
	ctx, cancel := context.WithCancelCause(t.Context())
	client := &cancellingClient{HTTPClient: httpClient{transport: NewTransport(Credentials{})}, cancel: func() { cancel(reprisev1.NewError(Unauthenticated, "the token expired")) }}
	_, err := reprisev1connect.NewAdminServiceClient(client, server.URL).ActivateDeployment(ctx, &reprisev1.ActivateDeploymentRequest{Id: "d"})
	if decoded := DecodeError(err); decoded.GetCode() != OutcomeUnknown {
		t.Fatalf("error = %s: %v, expected %s", decoded.GetCode(), decoded, OutcomeUnknown)
	}
}

func TestRequestOnDroppedReusedConnectionIsNotResent(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if requestCount.Add(1) == 2 {
			panic(http.ErrAbortHandler)
		}
		response.Header().Set("Content-Type", "application/proto")
	}))
	defer server.Close()
	node := NewTransport(Credentials{}).NewNode(server.Listener.Addr().String(), "", 0)
	for _, expected := range []reprisev1.ErrorCode{reprisev1.ErrorCode_ERROR_CODE_UNSPECIFIED, OutcomeUnknown} {
		if _, err := node.Submit(t.Context(), &reprisev1.SubmitRequest{}); DecodeError(err).GetCode() != expected {
			t.Fatalf("error = %v, expected %s", err, expected)
		}
	}
	if count := requestCount.Load(); count != 2 {
		t.Fatalf("the server received %d requests, expected 2", count)
	}
}

package fetch

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/localcluster/loopback"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/socketloop"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestHTTPSRequestCarriesKeyHeadersAndBody(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		fmt.Fprintln(writer, request.Method, request.URL, request.Header.Get(signing.IdempotencyKeyHeader),
			request.Header.Get("Authorization"), request.Header.Get("Content-Type"), string(body))
		fmt.Fprint(writer, request.RemoteAddr)
	}))
	server.StartTLS()
	defer server.Close()
	settings := topology.Endpoint{URL: server.URL + "/a b?c=d", PublicHeaders: map[string]string{"authorization": "Bearer x"}}
	settings.CAFile = writeSecretFile(t, encodeCertificate(server))
	client := newClient(t, Config{}, settings)
	first := expectStatus(t, startFetch(client, "é 1"), platform.FetchReplied)
	if expected := `POST /a%20b?c=d é 1 Bearer x application/json {"lane":"a"}` + "\n"; first.HTTPStatus != 200 || !strings.HasPrefix(string(first.Body), expected) {
		t.Fatalf("reply = %d %q, expected %q", first.HTTPStatus, first.Body, expected)
	}
	if second := expectStatus(t, startFetch(client, "é 1"), platform.FetchReplied); string(second.Body) == string(first.Body) {
		t.Fatalf("the connection of an unsigned endpoint was reused: %q, then %q", first.Body, second.Body)
	}

	settings.CAFile = ""
	untrusted := expectStatus(t, startFetch(newClient(t, Config{}, settings), "key"), platform.FetchNotSent)
	if !strings.Contains(untrusted.Detail, "certificate") {
		t.Fatalf("detail = %q", untrusted.Detail)
	}
}

func TestRequestOnDroppedReusedConnectionIsNotResent(t *testing.T) {
	url, requests := startScriptedServer(t)
	client := newClient(t, Config{}, newReusingEndpoint(url))
	for index := range 20 {
		key := fmt.Sprint("answered-", index)
		results := startFetch(client, key)
		answered := testkit.Receive(t, requests)
		if answered.key != key {
			t.Fatalf("the server received key %q, expected %q", answered.key, key)
		}
		answered.sendSignedReply("{}")
		expectStatus(t, results, platform.FetchReplied)

		results = startFetch(client, fmt.Sprint("dropped-", index))
		dropped := testkit.Receive(t, requests)
		if dropped.socket != answered.socket {
			t.Fatal("the connection was not reused")
		}
		if index%2 == 0 {
			testkit.RequireNoError(t, dropped.socket.SetLinger(0)) // Close then sends a reset.
		}
		dropped.socket.Close()
		expectStatus(t, results, platform.FetchLost)
	}
	client.Close()
	if len(requests) > 0 {
		t.Fatalf("key %q was resent", (<-requests).key)
	}
}

func TestUnusableIdleConnectionIsDetectedBeforeWriting(t *testing.T) {
	for name, invalidateConnection := range map[string]func(receivedRequest){
		"closed":            func(r receivedRequest) { r.socket.Close() },
		"reset":             func(r receivedRequest) { _ = r.socket.SetLinger(0); r.socket.Close() },
		"unsolicited reply": func(r receivedRequest) { r.sendReply("HTTP/1.1 408 Timeout\r\nContent-Length: 0\r\n\r\n") },
	} {
		t.Run(name, func(t *testing.T) {
			url, requests := startScriptedServer(t)
			client := newClient(t, Config{}, topology.Endpoint{URL: url})
			endpoint := client.getEndpoints()[endpointName]
			results := make(chan platform.FetchResult, 2)
			client.loops.StartTask(func(task *socketloop.Task) {
				connection := &pooledConnection{endpoint: endpoint, task: task}
				defer connection.closeSocket()
				for range cap(results) {
					request := platform.FetchRequest{IdempotencyKey: "key"}
					results <- connection.exchangeRequest(&inFlightRequest{request: request, deadline: time.Now().Add(endpoint.Timeout)})
					// This blocks the loop, so that the server's packet arrives without an event.
					for connection.socket != nil && !connection.socket.HasInput() && t.Context().Err() == nil {
						time.Sleep(time.Millisecond)
					}
				}
			})
			for range cap(results) {
				request := testkit.Receive(t, requests)
				request.sendReply(emptyReply)
				if result := expectStatus(t, results, platform.FetchReplied); result.HTTPStatus != 200 {
					t.Fatalf("HTTPStatus = %d", result.HTTPStatus)
				}
				invalidateConnection(request)
			}
		})
	}
}

func TestRepliesAreClassified(t *testing.T) {
	largestBody := strings.Repeat("x", limits.MaxPayloadBytes)
	const chunked = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
	for _, test := range []struct {
		name, reply  string
		status       platform.FetchStatus
		httpStatus   int
		body, detail string
	}{
		{name: "redirect", reply: "HTTP/1.1 307 Moved\r\nLocation: /other\r\nContent-Length: 0\r\n\r\n", httpStatus: 307},
		{name: "error", reply: "HTTP/1.1 503 Busy\r\nContent-Length: 4\r\n\r\nbusy", httpStatus: 503, body: "busy"},
		{name: "interim", reply: "HTTP/1.1 103 Hints\r\n\r\n" + emptyReply, httpStatus: 200, body: "{}"},
		{name: "no content", reply: "HTTP/1.1 204 No Content\r\n\r\n", httpStatus: 204},
		{name: "chunked", reply: chunked + "1\r\na\r\n1\r\nb\r\n0\r\n\r\n", httpStatus: 200, body: "ab"},
		{name: "largest", reply: "HTTP/1.0 200 OK\r\n\r\n" + largestBody, httpStatus: 200, body: largestBody},
		{name: "large length", reply: "HTTP/1.1 200 OK\r\nContent-Length: 65537\r\n\r\n", status: platform.FetchReplyTooLarge, httpStatus: 200, detail: "65536"},
		{name: "large stream", reply: "HTTP/1.0 200 OK\r\n\r\nx" + largestBody, status: platform.FetchReplyTooLarge, httpStatus: 200},
		{name: "large chunks", reply: chunked + "10000\r\n" + largestBody + "\r\n1\r\nx\r\n0\r\n\r\n", status: platform.FetchReplyTooLarge, httpStatus: 200},
		{name: "large headers", reply: "HTTP/1.1 200 OK\r\nX: " + largestBody + "\r\n\r\n{}", httpStatus: 200, body: "{}"},
		{name: "large error", reply: "HTTP/1.1 503 Busy\r\nContent-Length: 65537\r\n\r\n", httpStatus: 503},
		{name: "status zero", reply: "HTTP/1.1 000 Failed\r\nContent-Length: 2\r\n\r\n{}", status: platform.FetchLost},
		{name: "other version", reply: "HTTP/2.0 200 OK\r\n\r\n13", status: platform.FetchLost},
		{name: "truncated", reply: emptyReply[:len(emptyReply)-1], status: platform.FetchLost, detail: "closed"},
		{name: "truncated chunks", reply: chunked + "1\r\na\r\n", status: platform.FetchLost},
		{name: "malformed", reply: "secret\r\n\r\n", status: platform.FetchLost, detail: "protocol error"},
	} {
		t.Run(test.name, func(t *testing.T) {
			url, requests := startScriptedServer(t)
			results := startFetch(newClient(t, Config{}, topology.Endpoint{URL: url}), "key")
			request := testkit.Receive(t, requests)
			request.sendReply(test.reply)
			_ = request.socket.CloseWrite()
			result := expectStatus(t, results, test.status)
			if result.HTTPStatus != test.httpStatus || string(result.Body) != test.body || len(requests) > 0 ||
				!strings.Contains(result.Detail, test.detail) || strings.Contains(result.Detail, "secret") {
				t.Fatalf("result = %d %.40q (%s) with %d further requests", result.HTTPStatus, result.Body, result.Detail, len(requests))
			}
		})
	}
}

func TestLateReplyIsNotGivenToTheNextRequest(t *testing.T) {
	url, requests := startScriptedServer(t)
	settings := newReusingEndpoint(url)
	settings.Timeout = topology.Duration(time.Second)
	client := newClient(t, Config{}, settings)
	if result := expectStatus(t, startFetch(client, "slow"), platform.FetchLost); !strings.Contains(result.Detail, "timeout") {
		t.Fatalf("detail = %q", result.Detail)
	}
	slow := testkit.Receive(t, requests)
	startFetch(client, "next")
	if next := testkit.Receive(t, requests); next.socket == slow.socket {
		t.Fatal("a connection with an outstanding reply was reused")
	}
}

func TestRequestsThatCannotBeSent(t *testing.T) {
	var ports loopback.Reservations
	defer ports.Release()
	address, err := ports.Reserve(0)
	testkit.RequireNoError(t, err)
	client := newClient(t, Config{}, topology.Endpoint{URL: "http://" + address})
	if result := expectStatus(t, startFetch(client, "key"), platform.FetchNotSent); result.Detail != "connecting failed: connection refused" {
		t.Errorf("detail = %q", result.Detail)
	}
	for _, key := range []string{"", "a\r\nX: y", " a", "a "} {
		if result := expectStatus(t, startFetch(client, key), platform.FetchNotSent); !strings.Contains(result.Detail, "idempotency key") {
			t.Errorf("key %q: detail = %q", key, result.Detail)
		}
	}
	if endpoint, _ := client.GetEndpoint(endpointName); endpoint.MaxConcurrency != topology.DefaultEndpointMaxConcurrency {
		t.Errorf("MaxConcurrency = %d", endpoint.MaxConcurrency)
	}
	client, err = New(Config{Post: client.config.Post})
	testkit.RequireNoError(t, err)
	defer client.Close()
	if _, ok := client.GetEndpoint(endpointName); ok {
		t.Error("GetEndpoint found an unknown endpoint")
	}
	expectStatus(t, startFetch(client, "key"), platform.FetchNotSent)
}

func TestConcurrencyLimitAndClose(t *testing.T) {
	url, requests := startScriptedServer(t)
	client := newClient(t, Config{}, topology.Endpoint{URL: url, MaxConcurrency: 1})
	results := startFetch(client, "first")
	expectStatus(t, startFetch(client, "excess"), platform.FetchNotSent)
	testkit.Receive(t, requests).sendReply(emptyReply)
	expectStatus(t, results, platform.FetchReplied)

	results = startFetch(client, "in flight")
	testkit.Receive(t, requests)
	client.Close()
	expectStatus(t, results, platform.FetchLost)
	expectStatus(t, startFetch(client, "after close"), platform.FetchNotSent)
}

func TestOnlyUnusedConnectionsExpire(t *testing.T) {
	url, requests := startScriptedServer(t)
	client := newClient(t, Config{}, newReusingEndpoint(url))
	endpoint := client.getEndpoints()[endpointName]
	results := startFetch(client, "idle")
	idle := testkit.Receive(t, requests)
	busyResults := startFetch(client, "busy")
	busy := testkit.Receive(t, requests)
	idle.sendSignedReply("{}")
	expectStatus(t, results, platform.FetchReplied)
	endpoint.transport.closeUnusedConnections()
	endpoint.transport.closeUnusedConnections()
	testkit.WaitUntil(t, "the idle connection is closed", func() bool { return idle.socket.SetNoDelay(true) != nil })
	busy.sendSignedReply("{}")
	expectStatus(t, busyResults, platform.FetchReplied)
}

func TestInvalidSignaturesFailOnlyTheirOwnRequests(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		key := request.Header.Get(signing.IdempotencyKeyHeader)
		requestBody, _ := io.ReadAll(request.Body)
		kind, _, _ := strings.Cut(key, ":")
		writer.Header().Set(signing.SignatureHeader, map[string]string{
			"valid":         signReply(key, requestBody, []byte(key)),
			"other key":     signReply("other", requestBody, []byte(key)),
			"other request": signReply(key, []byte("{}"), []byte(key)),
			"other reply":   signReply(key, requestBody, []byte("{}")),
			"malformed":     "???",
		}[kind])
		if kind == "error" {
			writer.WriteHeader(http.StatusTooManyRequests)
		}
		fmt.Fprint(writer, key)
	}))
	defer server.Close()
	client := newClient(t, Config{}, topology.Endpoint{URL: server.URL, PublicKeys: publicKeys})
	verifier, err := signing.NewVerifier(publicKeys)
	testkit.RequireNoError(t, err)

	kinds := []string{"valid", "other key", "valid", "other request", "other reply", "malformed", "missing", "error"}
	pending := map[string]<-chan platform.FetchResult{}
	for index := range 8 * fullBatchSize {
		key := fmt.Sprint(kinds[index%len(kinds)], ":", index)
		pending[key] = startFetch(client, key)
	}
	for key, results := range pending {
		switch kind, _, _ := strings.Cut(key, ":"); kind {
		case "valid":
			result := expectStatus(t, results, platform.FetchReplied)
			if !verifier.Verify(signing.AppendSignedMessage(nil, key, []byte(`{"lane":"a"}`), result.Body), result.Signature) {
				t.Errorf("key %q: the result does not verify offline", key)
			}
		case "error":
			expectStatus(t, results, platform.FetchReplied)
		default:
			expectStatus(t, results, platform.FetchInvalidSignature)
		}
	}
}

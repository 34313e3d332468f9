package fetch

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/socketloop"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

const refusalReply = "HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n"

// startSurplusServer answers each request with its key. After the reply to key 1 it writes surplusReply, just when
// the next request on that connection has been sent.
func startSurplusServer(t *testing.T, surplusReply string) (url string) {
	var hasSent atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		socket, buffers, err := http.NewResponseController(writer).Hijack()
		for reader := bufio.NewReader(buffers); err == nil; {
			key := request.Header.Get(signing.IdempotencyKeyHeader)
			_, _ = io.WriteString(socket, formatSignedReply(key, key))
			request, err = http.ReadRequest(reader)
			if err == nil {
				_, _ = io.Copy(io.Discard, request.Body)
			}
			if key == "1" && !hasSent.Swap(true) {
				_, _ = io.WriteString(socket, surplusReply)
			}
		}
		socket.Close()
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestSurplusReplyIsNoResultOfAnotherRequest(t *testing.T) {
	for name, settings := range map[string]topology.Endpoint{
		"unsigned":              {Idempotent: true},
		"signed and read-only":  newReusingEndpoint(""),
		"signed":                {PublicKeys: publicKeys},
		"signed and idempotent": {Idempotent: true, PublicKeys: publicKeys},
	} {
		for _, surplusReply := range []string{formatSignedReply("1", "1"), refusalReply, rateLimitStatusLine + "Content-Length: 0\r\n\r\n"} {
			settings.URL, settings.MaxConcurrency = startSurplusServer(t, surplusReply), 1
			client := newClient(t, Config{}, settings)
			for _, key := range []string{"0", "1", "2", "3"} {
				result := testkit.Receive(t, startFetch(client, key))
				if result.Status == platform.FetchInvalidSignature && settings.IsReadOnly() {
					result = testkit.Receive(t, startFetch(client, key))
				}
				if result.HTTPStatus >= http.StatusBadRequest && result.IsConnectionShared && settings.IsReadOnly() {
					result = testkit.Receive(t, startIsolatedFetch(client, key))
				}
				if result.Status != platform.FetchReplied || string(result.Body) != key {
					t.Errorf("%s, surplus %.12s: key %s has the result %d %d %q", name, surplusReply, key, result.Status, result.HTTPStatus, result.Body)
				}
			}
		}
	}
}

func TestConnectionWithAnInvalidSignatureOrARefusalIsNotReused(t *testing.T) {
	for _, reply := range []string{formatSignedReply("other", "{}"), refusalReply} {
		url, requests := startScriptedServer(t)
		client := newClient(t, Config{}, newReusingEndpoint(url))
		results := startFetch(client, "first")
		first := testkit.Receive(t, requests)
		first.sendReply(reply)
		testkit.Receive(t, results)
		startFetch(client, "second")
		if testkit.Receive(t, requests).socket == first.socket {
			t.Errorf("the connection was reused after %.12s", reply)
		}
	}
}

func startIsolatedFetch(client *Client, key string) <-chan platform.FetchResult {
	results := make(chan platform.FetchResult, 1)
	request := platform.FetchRequest{Endpoint: endpointName, IdempotencyKey: key, Body: []byte(requestBody), NeedsOwnConnection: true}
	client.Fetch(request, func(result platform.FetchResult) { results <- result })
	return results
}

func TestRequestThatNeedsItsOwnConnectionGetsANewOne(t *testing.T) {
	client := newClient(t, Config{}, newReusingEndpoint(startSurplusServer(t, "")))
	for index, start := range []func(*Client, string) <-chan platform.FetchResult{startFetch, startFetch, startIsolatedFetch} {
		if result := expectStatus(t, start(client, "key"), platform.FetchReplied); result.IsConnectionShared != (index == 1) {
			t.Errorf("request %d has IsConnectionShared = %t", index, result.IsConnectionShared)
		}
	}
}

func TestRefusalIsFollowedByNoOtherRequest(t *testing.T) {
	methods := make(chan string, 3)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		methods <- request.Method
		if request.Header.Get("Idempotency-Key") == "first" {
			response.Header().Set(signing.SignatureHeader, signReply("first", []byte(requestBody), nil))
		} else {
			response.WriteHeader(http.StatusPaymentRequired)
		}
	}))
	server.Config.DisableGeneralOptionsHandler = true
	server.Start()
	defer server.Close()
	client := newClient(t, Config{}, newReusingEndpoint(server.URL))
	expectStatus(t, startFetch(client, "first"), platform.FetchReplied)
	result := expectStatus(t, startFetch(client, "second"), platform.FetchReplied)
	if len(methods) != 2 || !result.IsConnectionShared {
		t.Errorf("the service got %d requests for 2 fetches, and IsConnectionShared is %t", len(methods), result.IsConnectionShared)
	}
}

func TestBodyWithoutALengthIsCompleteIfItIsIgnored(t *testing.T) {
	for _, decodesReply := range []bool{false, true} {
		for _, body := range []string{"", "\n", "1"} {
			expected := platform.FetchReplied
			if decodesReply {
				expected = platform.FetchLost
			}
			url, requests := startScriptedServer(t)
			results := make(chan platform.FetchResult, 1)
			newClient(t, Config{}, topology.Endpoint{URL: url, Idempotent: true}).Fetch(
				platform.FetchRequest{Endpoint: endpointName, IdempotencyKey: "key", DecodesReply: &decodesReply},
				func(result platform.FetchResult) { results <- result })
			request := testkit.Receive(t, requests)
			request.sendReply("HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n" + body)
			request.socket.Close()
			expectStatus(t, results, expected)
		}
	}
}

func TestBodyWithoutALengthIsLostIfItMayBeTruncatedJSON(t *testing.T) {
	signature := signing.SignatureHeader + ": " + signReply("key", []byte(requestBody), []byte("135000")) + "\r\n"
	for _, test := range []struct {
		header, body string
		isComplete   bool
	}{
		{"", "135", false}, {"", `"abc`, false}, {"", `{"a":1`, false}, {"", "tru", false}, {"", "", true}, {"", "OK", true},
		{"", "135000\n", true}, {"", `"abc"`, true}, {"", `{"a":1}`, true}, {"", "true", true},
		{"Content-Length: 3\r\n", "135", true}, {"Content-Length: 0\r\n", "", true},
		{signature, "135", false}, {signature, "135000", true},
	} {
		url, requests := startScriptedServer(t)
		settings := topology.Endpoint{URL: url}
		if test.header == signature {
			settings.PublicKeys = publicKeys
		}
		results := startFetch(newClient(t, Config{}, settings), "key")
		request := testkit.Receive(t, requests)
		request.sendReply("HTTP/1.1 200 OK\r\n" + test.header + "\r\n" + test.body)
		request.socket.Close()
		result := testkit.Receive(t, results)
		if test.isComplete && (result.Status != platform.FetchReplied || string(result.Body) != test.body) ||
			!test.isComplete && (result.Status != platform.FetchLost || result.HTTPStatus != 0) {
			t.Errorf("the body %q after %.20q gives %d %d %q", test.body, test.header, result.Status, result.HTTPStatus, result.Body)
		}
	}
}

func TestCutReplyIsLost(t *testing.T) {
	for reply, expected := range map[string]platform.FetchStatus{
		"HTTP/1.1 200 OK\r\n" + formatSignatureHeader("135000") + "\r\n":                                  platform.FetchLost,
		"HTTP/1.1 200 OK\r\n" + formatSignatureHeader("") + "\r\n":                                        platform.FetchReplied,
		"HTTP/1.0 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n6\r\n":                                      platform.FetchLost,
		"HTTP/1.0 200 OK\r\nContent-Length: 3\r\ntransfer-encoding: chunked\r\n\r\n3\r\n135\r\n0\r\n\r\n": platform.FetchLost,
		"HTTP/1.0 200 OK\r\n\r\n6\r\n":                                                                    platform.FetchReplied,
		"HTTP/1.0 200 OK\r\n\r\nOK\r\nTransfer-Encoding: chunked\r\n":                                     platform.FetchReplied,
	} {
		url, requests := startScriptedServer(t)
		settings := topology.Endpoint{URL: url}
		if strings.Contains(reply, signing.SignatureHeader) {
			settings.PublicKeys = publicKeys
		}
		results := startFetch(newClient(t, Config{}, settings), "key")
		request := testkit.Receive(t, requests)
		for _, character := range reply {
			request.sendReply(string(character))
		}
		request.socket.Close()
		if result := testkit.Receive(t, results); result.Status != expected {
			t.Errorf("%q gives the status %d and the body %q, expected %d", reply, result.Status, result.Body, expected)
		}
	}
}

func TestReplyThatHasArrivedIsReadAfterItsDeadline(t *testing.T) {
	url, requests := startScriptedServer(t)
	client := newClient(t, Config{}, topology.Endpoint{URL: url})
	endpoint, results := client.getEndpoints()[endpointName], make(chan error, 1)
	client.loops.StartTask(func(task *socketloop.Task) {
		connection := &pooledConnection{endpoint: endpoint, task: task}
		defer connection.closeSocket()
		err := connection.ensureOpen(time.Now().Add(time.Hour))
		if err == nil {
			_, err = connection.stream.Write(endpoint.target.appendRequest(nil, &inFlightRequest{request: platform.FetchRequest{IdempotencyKey: "key"}}))
		}
		if err == nil {
			for !connection.socket.HasInput() && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			_ = connection.socket.SetDeadline(time.Now())
			_, err = connection.readResponse()
		}
		results <- err
	})
	testkit.Receive(t, requests).sendReply(emptyReply)
	testkit.RequireNoError(t, testkit.Receive(t, results))
}

package fetch

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func startEncodedRequest(client *Client, encoded string) <-chan platform.FetchResult {
	return startRequest(client, platform.FetchRequest{IdempotencyKey: "key", Body: []byte(encoded)})
}

func TestRequestExtendsTheConfiguredURL(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, protocol protocolCase) {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			writer.WriteHeader(http.StatusTeapot)
			fmt.Fprintf(writer, "%s %s %s %s %s", request.Method, request.RequestURI, request.Header["Content-Type"], request.Header["X-Version"], body)
		}))
		client := protocol.startServerWith(t, server, topology.Endpoint{URL: "/v%2F1/?t=1", PublicHeaders: map[string]string{"X-Version": "1"}})
		for encoded, expected := range map[string]string{
			"7":                                  "POST /v%2F1/?t=1 [application/json] [1] 7",
			"GET /a%2Fb/c:@$&+=?q=%26\n\n":       "GET /v%2F1/a%2Fb/c:@$&+=?t=1&q=%26 [] [1] ",
			"DELETE ?q=\nx-version: 2\n\n":       "DELETE /v%2F1/?t=1&q= [] [2] ",
			"PUT /a/\ncontent-type: form\n\na=1": "PUT /v%2F1/a/?t=1 [form] [1] a=1",
		} {
			if result := expectStatus(t, startEncodedRequest(client, encoded), platform.FetchReplied); string(result.Body) != expected {
				t.Errorf("the service has got %q, expected %q", result.Body, expected)
			}
		}
	})
}

func TestRequestThatReplacesASecretOrLeavesTheURLIsNotSent(t *testing.T) {
	url, _ := startScriptedServer(t)
	client := newClient(t, Config{}, topology.Endpoint{URL: url, Headers: map[string]string{"x-api-key": "0123456789"}})
	for _, encoded := range []string{"GET ?token=a\n\n", "GET \nx-api-key: a\n\n", "GET /..\n\n"} {
		expectStatus(t, startEncodedRequest(client, encoded), platform.FetchNotSent)
	}
}

func TestSignatureCoversTheMethodAndThePath(t *testing.T) {
	signature := ed25519.Sign(privateKey, []byte("reprise-fetch-v1\nkey\n11\nGET /a?b=c\n7"))
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(signing.SignatureHeader, base64.StdEncoding.EncodeToString(signature))
		fmt.Fprint(writer, 7)
	}))
	client := protocolCase{}.startServer(t, server)
	expectStatus(t, startEncodedRequest(client, "GET /a?b=c\nx: y\n\n"), platform.FetchReplied)
	expectStatus(t, startEncodedRequest(client, "GET /a?b=d\n\n"), platform.FetchInvalidSignature)
	expectStatus(t, startEncodedRequest(client, "DELETE /a?b=c\n\n"), platform.FetchInvalidSignature)
}

func TestSelectedHeadersAreBoundedTextWithoutSecrets(t *testing.T) {
	url, requests := startScriptedServer(t)
	client := newClient(t, Config{}, topology.Endpoint{URL: url, Headers: map[string]string{"X-Api-Key": "0123456789"}})
	for _, test := range []struct {
		head            string
		expectedStatus  platform.FetchStatus
		expectedHeaders string
	}{
		{"202 OK\r\nLocation: M\xf6we\r\nOther: 0123456789", platform.FetchReplied, "[location: Möwe]"},
		{"202 OK\r\nRetry-After: 1", platform.FetchLost, ""},
		{"200 OK\r\nLocation: /?key=0123456789", platform.FetchReplyHasSecret, ""},
		{"409 No\r\nLocation: /?key=0123456789", platform.FetchReplied, "[location: /?key=**********]"},
		{"200 OK\r\nLocation: " + strings.Repeat("a", httprequest.MaxHeadBytes), platform.FetchReplyTooLarge, ""},
	} {
		results := startEncodedRequest(client, "GET \nreprise-response: etag location\n\n")
		testkit.Receive(t, requests).sendReply("HTTP/1.1 " + test.head + "\r\nContent-Length: 1\r\n\r\n7")
		if headers := expectStatus(t, results, test.expectedStatus).Headers.String(); headers != test.expectedHeaders {
			t.Errorf("the headers of %.40q are %s, expected %s", test.head, headers, test.expectedHeaders)
		}
	}
}

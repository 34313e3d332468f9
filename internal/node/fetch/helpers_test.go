package fetch

import (
	"bufio"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	endpointName = "feed"
	requestBody  = `{"lane":"a"}`
	emptyReply   = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}"
)

var (
	privateKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKeys = []string{base64.StdEncoding.EncodeToString(privateKey.Public().(ed25519.PublicKey))}
)

func signReply(key string, requestBody, replyBody []byte) string {
	return base64.StdEncoding.EncodeToString(ed25519.Sign(privateKey, signing.AppendSignedMessage(nil, key, requestBody, replyBody)))
}

// newClient runs completions on the goroutine that posts them.
func newClient(t testing.TB, config Config, settings topology.Endpoint) *Client {
	config.Endpoints = map[string]topology.Endpoint{endpointName: settings}
	if config.Post == nil {
		config.Post = func(callback func()) { callback() }
	}
	var err error
	config.Secrets, err = topology.ReadSecrets(config.Endpoints)
	testkit.RequireNoError(t, err)
	client, err := New(config)
	testkit.RequireNoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func startFetch(client *Client, key string) <-chan platform.FetchResult {
	results := make(chan platform.FetchResult, 1)
	client.Fetch(platform.FetchRequest{Endpoint: endpointName, IdempotencyKey: key, Body: []byte(requestBody)}, func(result platform.FetchResult) {
		results <- result
		close(results) // A second completion panics.
	})
	return results
}

func expectStatus(t *testing.T, results <-chan platform.FetchResult, expected platform.FetchStatus) platform.FetchResult {
	t.Helper()
	result := testkit.Receive(t, results)
	if result.Status != expected {
		t.Fatalf("status = %d (%s), expected %d", result.Status, result.Detail, expected)
	}
	return result
}

// receivedRequest lets a test answer a request with arbitrary bytes.
type receivedRequest struct {
	key    string
	socket *net.TCPConn
}

func (r receivedRequest) sendReply(text string) { _, _ = io.WriteString(r.socket, text) }

// startScriptedServer returns a URL and the requests that it receives.
func startScriptedServer(t *testing.T) (string, <-chan receivedRequest) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	requests := make(chan receivedRequest, 100)
	serve := func(socket net.Conn) {
		defer socket.Close()
		for reader := bufio.NewReader(socket); ; {
			request, err := http.ReadRequest(reader)
			if err != nil {
				return
			}
			_, _ = io.Copy(io.Discard, request.Body)
			requests <- receivedRequest{request.Header.Get(signing.IdempotencyKeyHeader), socket.(*net.TCPConn)}
		}
	}
	go func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			go serve(socket)
		}
	}()
	return "http://" + listener.Addr().String() + "/quote?token=secret", requests
}

// writeSecretFile returns the path of a new file with content.
func writeSecretFile(t testing.TB, content []byte) string {
	path := filepath.Join(t.TempDir(), "ca.crt")
	testkit.RequireNoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func encodeCertificate(server *httptest.Server) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
}

// newReusingEndpoint returns settings with which a connection serves several requests.
func newReusingEndpoint(url string) topology.Endpoint {
	return topology.Endpoint{URL: url, ReadOnly: new(true), PublicKeys: publicKeys}
}

// formatSignedReply returns the reply to the request of startFetch with key.
func formatSignedReply(key, body string) string {
	return fmt.Sprintf("HTTP/1.1 200 OK\r\n%s: %s\r\nContent-Length: %d\r\n\r\n%s",
		signing.SignatureHeader, signReply(key, []byte(requestBody), []byte(body)), len(body), body)
}

func (r receivedRequest) sendSignedReply(body string) { r.sendReply(formatSignedReply(r.key, body)) }

// forEachTransport runs test with the settings, without a URL, of a signed endpoint of each transport.
func forEachTransport(t *testing.T, test func(t *testing.T, settings topology.Endpoint)) {
	t.Run("standard", func(t *testing.T) { test(t, topology.Endpoint{Idempotent: true, PublicKeys: publicKeys}) })
	t.Run("pooled", func(t *testing.T) { test(t, newReusingEndpoint("")) })
}

// fetchReply answers a request with reply, and closes the connection.
func fetchReply(t *testing.T, settings topology.Endpoint, decodesReply bool, reply string) platform.FetchResult {
	url, requests := startScriptedServer(t)
	settings.URL = url
	results := make(chan platform.FetchResult, 1)
	newClient(t, Config{}, settings).Fetch(
		platform.FetchRequest{Endpoint: endpointName, IdempotencyKey: "key", Body: []byte(requestBody), DecodesReply: &decodesReply},
		func(result platform.FetchResult) { results <- result })
	request := testkit.Receive(t, requests)
	request.sendReply(reply)
	request.socket.Close()
	return testkit.Receive(t, results)
}

// formatSignatureHeader returns the header line that signs body for fetchReply.
func formatSignatureHeader(body string) string {
	return signing.SignatureHeader + ": " + signReply("key", []byte(requestBody), []byte(body)) + "\r\n"
}

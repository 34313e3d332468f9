package fetch

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func declareEndpoint(client *Client, declared *enginepb.EndpointDeclaration) {
	declared.Name = endpointName
	client.SetConfiguration(&enginepb.Configuration{Endpoints: []*enginepb.EndpointDeclaration{declared}})
}

func TestDeclarationGetsLocalSecretsOnlyForTheirOrigin(t *testing.T) {
	requests := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		requests <- fmt.Sprint(request.URL, " ", request.Header["Authorization"], request.Header["X-Local-Key"])
	}))
	t.Cleanup(server.Close)
	otherURL, _ := startScriptedServer(t)
	headers := map[string]string{"authorization": "Bearer token", "X-Local-Key": "undeclared"}
	secretNames := []string{"?", "Authorization"}
	for name, test := range map[string]struct {
		localURL    string
		secretNames []string
		// expectedRequest is empty if nothing may be sent.
		expectedRequest string
	}{
		"another path":                 {server.URL + "/mistyped?key=1", secretNames, "/pay?key=1 [Bearer token] []"},
		"another port without secrets": {otherURL, nil, "/pay [] []"},
		"another port":                 {otherURL, secretNames, ""},
		"another scheme":               {strings.Replace(server.URL, "http", "https", 1) + "/pay?key=1", secretNames, ""},
		"a query that the file lacks":  {server.URL + "/pay", secretNames, ""},
		"a header that the file lacks": {server.URL + "/pay", []string{"X-Api-Key"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			client := newClient(t, Config{}, topology.Endpoint{URL: test.localURL, Headers: headers, Idempotent: true})
			declareEndpoint(client, &enginepb.EndpointDeclaration{Url: server.URL + "/pay", SecretNames: test.secretNames})
			endpoint, _ := client.GetEndpoint(endpointName)
			if endpoint.Idempotent || (endpoint.Problem != "") != (test.expectedRequest == "") {
				t.Fatalf("the endpoint is %+v", endpoint)
			}
			if test.expectedRequest == "" {
				expectStatus(t, startFetch(client, "key"), platform.FetchNotSent)
				return
			}
			expectStatus(t, startFetch(client, "key"), platform.FetchReplied)
			if request := testkit.Receive(t, requests); request != test.expectedRequest {
				t.Errorf("the request is %q, expected %q", request, test.expectedRequest)
			}
		})
	}
}

func TestKeptReplyIsVerifiedWithThePresentKeys(t *testing.T) {
	request := platform.FetchRequest{Endpoint: endpointName, IdempotencyKey: "key", Body: []byte(`{"lane":"a"}`)}
	url, requests := startScriptedServer(t)
	client := newClient(t, Config{}, topology.Endpoint{URL: url})
	setKey := func(key ed25519.PrivateKey) {
		declareEndpoint(client, &enginepb.EndpointDeclaration{Url: url, PublicKeys: [][]byte{key[ed25519.SeedSize:]}})
	}
	setKey(ed25519.NewKeyFromSeed([]byte(strings.Repeat("x", ed25519.SeedSize))))
	results := startFetch(client, request.IdempotencyKey)
	testkit.Receive(t, requests).sendReply(fmt.Sprintf("HTTP/1.1 200 OK\r\n%s: %s\r\nContent-Length: 2\r\n\r\n{}",
		signing.SignatureHeader, signReply(request.IdempotencyKey, request.Body, []byte("{}"))))
	reply := expectStatus(t, results, platform.FetchInvalidSignature)
	verifyReply := func() <-chan platform.FetchResult {
		results := make(chan platform.FetchResult, 1)
		client.VerifyReply(request, reply, func(result platform.FetchResult) { results <- result })
		return results
	}
	expectStatus(t, verifyReply(), platform.FetchInvalidSignature)
	setKey(privateKey)
	expectStatus(t, verifyReply(), platform.FetchReplied)
	request.IdempotencyKey = "another key"
	expectStatus(t, verifyReply(), platform.FetchInvalidSignature)
}

func TestUnusableCAFileIsRefused(t *testing.T) {
	const url = "https://127.0.0.1:1/"
	path := writeSecretFile(t, []byte("text"))
	for expected, settings := range map[string]topology.Endpoint{
		"is not an absolute path": {URL: url, CAFile: "ca.crt"},
		"the scheme https":        {URL: "http://127.0.0.1:1/", CAFile: path},
		"no such file":            {URL: url, CAFile: path + ".missing"},
		"contains no certificate": {URL: url, CAFile: path},
	} {
		endpoints := map[string]topology.Endpoint{endpointName: settings}
		err := cmp.Or(topology.ValidateEndpoints(endpoints), topology.CheckSecrets(endpoints))
		if message := fmt.Sprint(err); !strings.Contains(message, "ca_file") || !strings.Contains(message, expected) {
			t.Errorf("error = %v, expected one about ca_file with %q", err, expected)
		}
	}
}

func TestDeclarationGetsTheCAFileOnlyForItsOrigin(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	caFile := writeSecretFile(t, encodeCertificate(server))
	for localURL, expected := range map[string]platform.FetchStatus{
		server.URL + "/other": platform.FetchReplied, "https://127.0.0.1:1/": platform.FetchNotSent,
	} {
		client := newClient(t, Config{}, topology.Endpoint{URL: localURL, CAFile: caFile})
		declareEndpoint(client, &enginepb.EndpointDeclaration{Url: server.URL})
		expectStatus(t, startFetch(client, "key"), expected)
		// Without a Problem, the server would be checked against the system's root certificates.
		if endpoint, _ := client.GetEndpoint(endpointName); (endpoint.Problem != "") != (expected == platform.FetchNotSent) {
			t.Errorf("with the local URL %s the problem is %q", localURL, endpoint.Problem)
		}
	}
}

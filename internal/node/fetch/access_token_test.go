package fetch

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

const clientSecret = "client-secret-1"

// tokenService issues numbered tokens, and quotes the client secret if it refuses one.
type tokenService struct {
	lifetimeSeconds int
	issuedCount     atomic.Int32
	isRefusing      atomic.Bool
}

func (s *tokenService) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	_, secret, _ := request.BasicAuth()
	if s.isRefusing.Load() || secret != clientSecret || request.FormValue("scope") != "a b" || request.FormValue("audience") != "bank" {
		writer.WriteHeader(http.StatusBadRequest)
		fmt.Fprintf(writer, `{"error":"invalid_client","error_description":%q}`, clientSecret)
		return
	}
	fmt.Fprintf(writer, `{"access_token":"access-token-%d","expires_in":%d}`, s.issuedCount.Add(1), s.lifetimeSeconds)
}

func (s *tokenService) newSettings(t *testing.T) topology.Endpoint {
	server := httptest.NewTLSServer(s)
	t.Cleanup(server.Close)
	return topology.Endpoint{OAuth2: &topology.OAuth2{
		TokenURL: server.URL, ClientID: "id", ClientSecretFile: writeSecretFile(t, []byte(clientSecret+"\n")),
		Scopes: []string{"a", "b"}, Parameters: map[string]string{"audience": "bank"},
	}}
}

// newQuotingServer answers with the status in the request's body, the number of the token, and all credentials.
func newQuotingServer() *httptest.Server {
	return httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var status int
		fmt.Fscan(request.Body, &status)
		writer.WriteHeader(status)
		header := request.Header.Get("Authorization")
		fmt.Fprint(writer, strings.TrimPrefix(header, "Bearer access-token-"), " ", header, " ", clientSecret)
	}))
}

func waitUntilTokenNumber(t *testing.T, client *Client, request, expectedNumber string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if strings.HasPrefix(string(testkit.Receive(t, startEncodedRequest(client, request)).Body), expectedNumber+" ") {
			return
		}
	}
	t.Fatalf("no request has used token %s", expectedNumber)
}

func TestRequestsShareATokenThatNoResultContains(t *testing.T) {
	t.Parallel()
	forEachProtocol(t, func(t *testing.T, protocol protocolCase) {
		tokens := &tokenService{}
		client := protocol.startServerWith(t, newQuotingServer(), tokens.newSettings(t))
		var results []<-chan platform.FetchResult
		for range 20 {
			results = append(results, startEncodedRequest(client, "404"))
		}
		for _, result := range results {
			if body := expectStatus(t, result, platform.FetchReplied).Body; string(body) != "1 Bearer ************** ***************" {
				t.Errorf("the body is %q, expected token 1 with masked credentials", body)
			}
		}
		expectStatus(t, startEncodedRequest(client, "200"), platform.FetchReplyHasSecret)
	})
}

// Each Client is the leader of one term. The service repeats its first reply, as an idempotent one does.
func TestKnownIssueReplyQuotesTheTokenOfAnEarlierLeader(t *testing.T) {
	t.Parallel()
	settings := (&tokenService{}).newSettings(t)
	var firstHeader atomic.Pointer[string]
	var violation error
	for term := range 2 {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			firstHeader.CompareAndSwap(nil, new(request.Header.Get("Authorization")))
			writer.WriteHeader(http.StatusPaymentRequired)
			fmt.Fprint(writer, *firstHeader.Load())
		}))
		client := protocolCase{}.startServerWith(t, server, settings)
		if body := string(expectStatus(t, startFetch(client, "key"), platform.FetchReplied).Body); strings.Contains(body, "access-token-1") {
			violation = fmt.Errorf("the result of leader %d has the body %q, expected a masked token", term, body)
			if term == 0 {
				t.Fatal(violation)
			}
		}
	}
	testkit.ExpectFailure(t, violation)
}

func TestTokenIsReplacedAfterItsRejectionOrLifetime(t *testing.T) {
	t.Parallel()
	for request, lifetimeSeconds := range map[string]int{"401": 3600, "404": 1} {
		tokens := &tokenService{lifetimeSeconds: lifetimeSeconds}
		client := protocolCase{isHTTP2: true}.startServerWith(t, newQuotingServer(), tokens.newSettings(t))
		waitUntilTokenNumber(t, client, request, "2")
	}
}

func TestFailedTokenRequestSendsNothingAndQuotesNothing(t *testing.T) {
	t.Parallel()
	tokens := &tokenService{}
	tokens.isRefusing.Store(true)
	client := protocolCase{}.startServerWith(t, newQuotingServer(), tokens.newSettings(t))
	const expected = "the OAuth2 token request failed: HTTP status 400 with the error invalid_client"
	if detail := expectStatus(t, startEncodedRequest(client, "404"), platform.FetchNotSent).Detail; detail != expected {
		t.Errorf("the detail is %q, expected %q", detail, expected)
	}
	tokens.isRefusing.Store(false)
	waitUntilTokenNumber(t, client, "404", "1")
}

package endtoend

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// journal/unsigned-request-headers.md shows that only another signed message can pass this test.
func TestKnownIssueSignatureOmitsTheHeadersOfARequest(t *testing.T) {
	t.Parallel()
	key, publicKey := newFeedKey(1)
	var reference atomic.Value
	// The bank stores the reference of a payment, returns it to a GET, and signs as documented.
	serveBank := func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // A truncated body fails the signature check.
		var reply []byte
		if request.Method == http.MethodPost {
			reference.Store(request.Header.Get("X-Reference"))
			response.Header().Set("Payment-Id", "1")
		} else {
			reply = fmt.Appendf(nil, "%q", reference.Load())
		}
		signedRequest := fmt.Appendf(nil, "%s %s\n%s", request.Method, request.RequestURI, body)
		message := fmt.Appendf(nil, "reprise-fetch-v1\n%s\n%d\n%s%s", request.Header.Get(signing.IdempotencyKeyHeader), len(signedRequest), signedRequest, reply)
		response.Header().Set(signing.SignatureHeader, base64.StdEncoding.EncodeToString(ed25519.Sign(*key, message)))
		_, _ = response.Write(reply)
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		request.Header.Set("X-Reference", "altered")
		serveBank(response, request)
	}))
	t.Cleanup(proxy.Close)
	c := startProgramCluster(t, "./testdata/restbank", localcluster.Config{
		Endpoints: map[string]topology.Endpoint{"bank": {URL: proxy.URL, PublicKeys: []string{publicKey}}},
	})
	c.startAll(client.StartRequest{ID: "payment", Program: "pay", Input: "payee"})
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	var result string
	var violation error
	if outcome, err := c.client.Wait(ctx, "payment"); err == nil && outcome.Result.Decode(&result) == nil && strings.Contains(result, "altered") {
		violation = fmt.Errorf("the transaction has committed with %q, expected that the altered request fails its verification", result)
	}
	testkit.ExpectFailure(t, violation)
}

package endtoend

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// restBank is the service of testdata/restbank. Only the token of its present secret is valid.
type restBank struct {
	secret       atomic.Value
	paymentCount atomic.Int32
}

func (b *restBank) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	secret := b.secret.Load().(string)
	switch _, password, _ := request.BasicAuth(); {
	case request.URL.Path == "/token" && password == secret:
		newReply(200, `{"access_token":"token-of-`+secret+`"}`, "Content-Type", "application/json")(response, request)
	case request.Header.Get("Authorization") != "Bearer token-of-"+secret:
		response.WriteHeader(http.StatusUnauthorized)
	case request.Method == http.MethodGet:
		fmt.Fprintf(response, "%q", request.RequestURI)
	case request.PostFormValue("payee") == "blocked":
		http.Error(response, request.Header.Get("Authorization"), http.StatusForbidden)
	default:
		b.paymentCount.Add(1)
		if request.PostFormValue("payee") == "lost" {
			panic(http.ErrAbortHandler)
		}
		newReply(201, "", "Payment-Id", "p/"+request.Header.Get("X-Reference"))(response, request)
	}
}

func TestProgramCallsARESTServiceWithOAuth2(t *testing.T) {
	t.Parallel()
	// Each payee causes two requests. One second may contain rate requests, and the payees cause more.
	const programPath, rate = "./testdata/restbank", 40
	const payeeCount = rate/2 + 1
	bank, path := &restBank{}, filepath.Join(t.TempDir(), "secret")
	rotateSecret := func(secret string) {
		bank.secret.Store(secret)
		testkit.RequireNoError(t, os.WriteFile(path, []byte(secret+"\n"), 0o600))
	}
	rotateSecret("first-secret")
	server := httptest.NewServer(bank)
	t.Cleanup(server.Close)
	c := startProgramCluster(t, programPath, localcluster.Config{Endpoints: map[string]topology.Endpoint{"bank": {
		URL: server.URL + "/v1", MaxRequestsPerSecond: rate, Timeout: topology.Duration(time.Minute),
		OAuth2: &topology.OAuth2{TokenURL: server.URL + "/token", ClientID: "gendry", ClientSecretFile: path},
	}}})
	startTime := time.Now()
	for index := range payeeCount {
		c.startAll(client.StartRequest{ID: fmt.Sprint(index), Program: "pay", Input: "A&B"})
	}
	for index := range payeeCount {
		c.checkFetchResult(fmt.Sprint(index), fmt.Sprint("201 /v1/payments/", url.PathEscape("p/"), index, "?payee=", url.QueryEscape("A&B")))
	}
	if elapsed := time.Since(startTime); elapsed < time.Second {
		t.Errorf("%d requests have taken %v, expected at least 1s with max_requests_per_second = %d", 2*payeeCount, elapsed, rate)
	}

	rotateSecret("second-secret")
	c.startAll(client.StartRequest{ID: "lost", Program: "pay", Input: "lost"}, client.StartRequest{ID: "blocked", Program: "pay", Input: "blocked"})
	c.waitForUnresolvedKeys(1)
	c.requireCommand(true, `"method":"POST","path":"/payments","headers":{"content-type":"application/x-www-form-urlencoded","x-reference":"lost"},"body":"payee=lost"`, "tx", "requests")
	c.requireCommand(true, "to POST /payments [content-type", "tx", "describe", "lost")
	c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", "lost", "--reply", "{}", "--header", "payment-id: p-7")
	c.checkFetchResult("lost", "200 /v1/payments/p-7?payee=lost")
	if count := bank.paymentCount.Load(); count != payeeCount+1 {
		t.Errorf("the bank has %d payments, expected %d", count, payeeCount+1)
	}

	_, err := c.client.Wait(c.ctx, "blocked")
	testkit.RequireNoError(t, err)
	blocked, err := c.client.LookupWithAudit(c.ctx, "blocked")
	testkit.RequireNoError(t, err)
	if record := string(blocked[0].Audit.GetRecord()); !strings.Contains(record, "Bearer "+strings.Repeat("*", len("token-of-second-secret"))) {
		t.Errorf("the record is %q, expected the masked token", record)
	}
	requireCommand(t, true, "", "build", programPath, "--output", path+".program")
	c.requireCommand(true, "", "export", "0", "--output", path+".audit")
	requireCommand(t, true, "to GET /payments/p", "verify", path+".audit", "--executable", path+".program", "--unsigned", "bank")
}
